// The JSON forms of what nodes send each other and keep in etcd.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/etcd/registry.h"
#include "cluster/protocol/types.h"
#include "log/history.h"

namespace baton::log {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochStart, epoch, start, nonce)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(History, epochs, end, losses)

}  // namespace baton::log

namespace baton::pages {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeviceRoom, capacity, available)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RoomReport, capacity, available, full, log_limit,
                                                data_device, log_device)

}  // namespace baton::pages

namespace baton::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tip, epoch, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnprovenStart, epoch, from)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, in, out)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TurnOffer, taker, count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Forcing, epoch, since, losses, previous)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Rival, turn, epoch, forcing, id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Partner, name, etcd, id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Region, part, turn, partner, partners_epoch, handed,
                                                lease_ms, is_leased, forcing, offer)
// etcd may hold these two as an earlier release wrote them, with fewer fields.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Record, revision, epoch, primary, incarnation,
                                                voters, vouched, generation, spent, id_lead,
                                                version, unproven, id_mark, region)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Member, name, incarnation, host, port, peer_port,
                                                page_server, serial, folder, machine, zone,
                                                never_votes, newest_version, borrows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Beacon, from, incarnation, sequence, record, note, stance, fenced, trusted, intact, promised,
    tip, replayed, damaged, full, lapsed, lease_asked, lease_granted, serial, holders, oldest_log,
    unheard, lacks_etcd, sync_time, round_trip, disk_traffic, room, device_silence, stopping,
    cleared, losses, stopped, mostly_stopped, cores, typical_sync, kernel, gave_up_for, rival,
    is_in_office, was_open, is_in_doubt, is_excused, is_reopened, lacks_lease)

// Users' text, such as a session's name in a status, need not be UTF-8.
inline std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace baton::cluster
