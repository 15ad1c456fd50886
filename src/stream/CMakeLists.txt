baton_layer(stream baton_catalog absl::cleanup absl::flat_hash_map)
