/* Export and import against the floor, on one node (src/txn/pins.h).
 *
 * The exporter has no transaction ID, so it ends without meeting the horizon scan anywhere but at
 * its own slot. The promise: once an import has succeeded, the floor stays at or below its xmin.
 *
 * BROKEN_AS_POSTGRESQL: the race of PostgreSQL up to 18.6. The importer checks that the exporter
 *   lives and fills its own slot, sharing the lock with a scan that goes slot by slot.
 * BROKEN_SHARD_BY_SHARD: the importer checks the floor, but the scan holds one shard at a time.
 * BROKEN_NO_FLOOR_CHECK: the scan is atomic, but a pin below the floor is accepted.
 */
#define EXPORTED 1
#define NO_PIN 9
#define IMPORTER 0
#define EXPORTER 1

byte published_xmin = EXPORTED;
byte floor = 0;
byte pin[2] = {NO_PIN, EXPORTED};
bool locked[2];

inline lock(shard) { atomic { !locked[shard]; locked[shard] = true } }
inline look_at(shard) { least = (pin[shard] < least -> pin[shard] : least) }

active proctype writers() {
  do
  :: published_xmin < 3 -> published_xmin++
  :: break
  od
}

active proctype exporter() {
#ifdef BROKEN_AS_POSTGRESQL
  pin[EXPORTER] = NO_PIN
#else
  lock(EXPORTER); pin[EXPORTER] = NO_PIN; locked[EXPORTER] = false
#endif
}

active proctype importer() {
  bool accepted;
#ifdef BROKEN_AS_POSTGRESQL
  atomic {
    accepted = pin[EXPORTER] == EXPORTED;
    pin[IMPORTER] = (accepted -> EXPORTED : NO_PIN)
  }
#else
  lock(IMPORTER);
#ifdef BROKEN_NO_FLOOR_CHECK
  accepted = true;
#else
  accepted = floor <= EXPORTED;
#endif
  pin[IMPORTER] = (accepted -> EXPORTED : NO_PIN);
  locked[IMPORTER] = false;
#endif
  assert(!accepted || floor <= EXPORTED);  /* A read, at any later time. */
  lock(IMPORTER); pin[IMPORTER] = NO_PIN; locked[IMPORTER] = false
}

active proctype cleanup() {
  byte least;
  do
  :: least = published_xmin;
#if defined(BROKEN_AS_POSTGRESQL) || defined(BROKEN_SHARD_BY_SHARD)
     lock(IMPORTER); look_at(IMPORTER); locked[IMPORTER] = false;
     lock(EXPORTER); look_at(EXPORTER); locked[EXPORTER] = false;
     floor = (least > floor -> least : floor)
#else
     lock(IMPORTER); lock(EXPORTER);
     look_at(IMPORTER); look_at(EXPORTER);
     floor = (least > floor -> least : floor);
     locked[IMPORTER] = false; locked[EXPORTER] = false
#endif
  od
}
