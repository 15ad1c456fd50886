"""What can befall a cluster at peak load, timed at the clients."""
