# A forced promotion could end with the region shut

Once, under load, `baton promote --force` elected a primary, which opened and then said that the standby might have been promoted.

With its partner gone, a region stays open only while its primary holds a lease from its voters. The primary ended the promotion in the record as soon as its store was open, which can be before the first lease.
The log fits that order, though it does not show leases. Now the primary waits for both. `AForcedPromotionEndsOnlyOnceItsPrimaryIsInOffice` has that order.
