// Finds time zones. Only names that the system's zone folder lists ever reach the file system.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "runtime/task.h"
#include "types/context.h"
#include "types/datetime/interval.h"
#include "types/datetime/zone_names.h"

namespace baton::types {
namespace {

constexpr std::string_view kZoneFolder = "/usr/share/zoneinfo";
constexpr int kMaxOffsetSeconds = 24 * 3600;
constexpr std::size_t kMaxNameBytes = 255;

// Minutes east of UTC. These mean the same all year, even where a zone has the same name.
constexpr std::pair<std::string_view, int> kAbbreviations[] = {
    {"acdt", 630},  {"acsst", 630},  {"acst", 570},  {"act", -300},  {"acwst", 525},
    {"adt", -180},  {"aedt", 660},   {"aesst", 660}, {"aest", 600},  {"aft", 270},
    {"akdt", -480}, {"akst", -540},  {"almst", 420}, {"almt", 360},  {"amt", -240},
    {"ast", -240},  {"awsst", 540},  {"awst", 480},  {"azost", 0},   {"azot", -60},
    {"bdst", 120},  {"bdt", 360},    {"bnt", 480},   {"bort", 480},  {"bot", -240},
    {"bra", -180},  {"brst", -120},  {"brt", -180},  {"bst", 60},    {"btt", 360},
    {"cadt", 630},  {"cast", 570},   {"cct", 480},   {"cdt", -300},  {"cest", 120},
    {"cet", 60},    {"cetdst", 120}, {"chadt", 825}, {"chast", 765}, {"chut", 600},
    {"clst", -180}, {"cot", -300},   {"cst", -360},  {"cxt", 420},   {"ddut", 600},
    {"eat", 180},   {"edt", -240},   {"eest", 180},  {"eet", 120},   {"eetdst", 180},
    {"egst", 0},    {"egt", -60},    {"est", -300},  {"fet", 180},   {"fjst", 780},
    {"fjt", 720},   {"fnst", -60},   {"fnt", -120},  {"galt", -360}, {"gamt", -540},
    {"gft", -180},  {"gilt", 720},   {"gmt", 0},     {"hkt", 480},   {"hst", -600},
    {"ict", 420},   {"idt", 180},    {"irt", 210},   {"ist", 120},   {"jayt", 540},
    {"jst", 540},   {"kdt", 600},    {"kgst", 360},  {"kst", 540},   {"lhst", 630},
    {"ligt", 600},  {"mart", -570},  {"mdt", -360},  {"mest", 120},  {"mesz", 120},
    {"met", 60},    {"metdst", 120}, {"mez", 60},    {"mht", 720},   {"mmt", 390},
    {"mpt", 600},   {"msd", 240},    {"mst", -420},  {"must", 300},  {"mut", 240},
    {"mvt", 300},   {"myt", 480},    {"ndt", -150},  {"nft", -210},  {"npt", 345},
    {"nst", -210},  {"nzdt", 780},   {"nzst", 720},  {"nzt", 720},   {"pdt", -420},
    {"pet", -300},  {"pgt", 600},    {"pht", 480},   {"pkst", 360},  {"pkt", 300},
    {"pmdt", -120}, {"pmst", -180},  {"pont", 660},  {"pst", -480},  {"pwt", 540},
    {"pyst", -180}, {"ret", 240},    {"sadt", 630},  {"sast", 120},  {"sct", 240},
    {"taht", -600}, {"tft", 300},    {"tjt", 300},   {"tot", 780},   {"trut", 600},
    {"tvt", 720},   {"uct", 0},      {"ulast", 540}, {"ut", 0},      {"utc", 0},
    {"uyst", -120}, {"uyt", -180},   {"uzst", 360},  {"uzt", 300},   {"vut", 660},
    {"wadt", 480},  {"wakt", 720},   {"wast", 420},  {"wat", 60},    {"wdt", 540},
    {"wet", 0},     {"wetdst", 60},  {"wft", 720},   {"wgst", -120}, {"wgt", -180},
    {"xjt", 360},   {"yapt", 600},   {"yekst", 360}, {"z", 0},       {"zulu", 0}};

// These have stood for different offsets over the years.
constexpr std::pair<std::string_view, std::string_view> kMovingAbbreviations[] = {
    {"#", "(africa/abidjan)"},
    {"#", "(africa/addis_ababa)"},
    {"#", "(africa/algiers)"},
    {"#", "(africa/asmera)"},
    {"#", "(africa/bamako)"},
    {"#", "(africa/bangui)"},
    {"#", "(africa/banjul)"},
    {"#", "(africa/bissau)"},
    {"#", "(africa/brazzaville)"},
    {"#", "(africa/cairo)"},
    {"#", "(africa/cairo)"},
    {"#", "(africa/cairo)"},
    {"#", "(africa/casablanca)"},
    {"#", "(africa/ceuta)"},
    {"#", "(africa/ceuta)"},
    {"#", "(africa/ceuta)"},
    {"#", "(africa/conakry)"},
    {"#", "(africa/dakar)"},
    {"#", "(africa/dar_es_salaam)"},
    {"#", "(africa/djibouti)"},
    {"#", "(africa/douala)"},
    {"#", "(africa/el_aaiun)"},
    {"#", "(africa/johannesburg)"},
    {"#", "(africa/kampala)"},
    {"#", "(africa/khartoum)"},
    {"#", "(africa/kinshasa)"},
    {"#", "(africa/lagos)"},
    {"#", "(africa/libreville)"},
    {"#", "(africa/lome)"},
    {"#", "(africa/luanda)"},
    {"#", "(africa/malabo)"},
    {"#", "(africa/mogadishu)"},
    {"#", "(africa/monrovia)"},
    {"#", "(africa/nairobi)"},
    {"#", "(africa/ndjamena)"},
    {"#", "(africa/niamey)"},
    {"#", "(africa/nouakchott)"},
    {"#", "(africa/ouagadougou)"},
    {"#", "(africa/porto-novo)"},
    {"#", "(africa/sao_tome)"},
    {"#", "(africa/tripoli)"},
    {"#", "(africa/windhoek)"},
    {"#", "(america/anchorage)"},
    {"#", "(america/anchorage)"},
    {"#", "(america/anguilla)"},
    {"#", "(america/antigua)"},
    {"#", "(america/aruba)"},
    {"#", "(america/boise)"},
    {"#", "(america/boise)"},
    {"#", "(america/cambridge_bay)"},
    {"#", "(america/cambridge_bay)"},
    {"#", "(america/cancun)"},
    {"#", "(america/cayman)"},
    {"#", "(america/chicago)"},
    {"#", "(america/chicago)"},
    {"#", "(america/chihuahua)"},
    {"#", "(america/chihuahua)"},
    {"#", "(america/coral_harbour)"},
    {"#", "(america/curacao)"},
    {"#", "(america/danmarkshavn)"},
    {"#", "(america/dawson)"},
    {"#", "(america/dawson)"},
    {"#", "(america/dawson_creek)"},
    {"#", "(america/denver)"},
    {"#", "(america/denver)"},
    {"#", "(america/detroit)"},
    {"#", "(america/detroit)"},
    {"#", "(america/dominica)"},
    {"#", "(america/edmonton)"},
    {"#", "(america/edmonton)"},
    {"#", "(america/glace_bay)"},
    {"#", "(america/glace_bay)"},
    {"#", "(america/goose_bay)"},
    {"#", "(america/goose_bay)"},
    {"#", "(america/grand_turk)"},
    {"#", "(america/grand_turk)"},
    {"#", "(america/grenada)"},
    {"#", "(america/guadeloupe)"},
    {"#", "(america/halifax)"},
    {"#", "(america/halifax)"},
    {"#", "(america/hermosillo)"},
    {"#", "(america/indiana/indianapolis)"},
    {"#", "(america/indiana/indianapolis)"},
    {"#", "(america/indiana/knox)"},
    {"#", "(america/indiana/knox)"},
    {"#", "(america/indiana/marengo)"},
    {"#", "(america/indiana/marengo)"},
    {"#", "(america/indiana/vevay)"},
    {"#", "(america/indiana/vevay)"},
    {"#", "(america/inuvik)"},
    {"#", "(america/inuvik)"},
    {"#", "(america/iqaluit)"},
    {"#", "(america/iqaluit)"},
    {"#", "(america/jamaica)"},
    {"#", "(america/juneau)"},
    {"#", "(america/juneau)"},
    {"#", "(america/kentucky/louisville)"},
    {"#", "(america/kentucky/louisville)"},
    {"#", "(america/kentucky/monticello)"},
    {"#", "(america/kentucky/monticello)"},
    {"#", "(america/los_angeles)"},
    {"#", "(america/los_angeles)"},
    {"#", "(america/martinique)"},
    {"#", "(america/mazatlan)"},
    {"#", "(america/mazatlan)"},
    {"#", "(america/menominee)"},
    {"#", "(america/menominee)"},
    {"#", "(america/merida)"},
    {"#", "(america/merida)"},
    {"#", "(america/mexico_city)"},
    {"#", "(america/mexico_city)"},
    {"#", "(america/monterrey)"},
    {"#", "(america/monterrey)"},
    {"#", "(america/montreal)"},
    {"#", "(america/montreal)"},
    {"#", "(america/montserrat)"},
    {"#", "(america/nassau)"},
    {"#", "(america/nassau)"},
    {"#", "(america/new_york)"},
    {"#", "(america/new_york)"},
    {"#", "(america/nipigon)"},
    {"#", "(america/nipigon)"},
    {"#", "(america/nome)"},
    {"#", "(america/nome)"},
    {"#", "(america/north_dakota/center)"},
    {"#", "(america/north_dakota/center)"},
    {"#", "(america/panama)"},
    {"#", "(america/pangnirtung)"},
    {"#", "(america/pangnirtung)"},
    {"#", "(america/phoenix)"},
    {"#", "(america/port_of_spain)"},
    {"#", "(america/puerto_rico)"},
    {"#", "(america/rainy_river)"},
    {"#", "(america/rainy_river)"},
    {"#", "(america/rankin_inlet)"},
    {"#", "(america/rankin_inlet)"},
    {"#", "(america/regina)"},
    {"#", "(america/santo_domingo)"},
    {"#", "(america/st_johns)"},
    {"#", "(america/st_johns)"},
    {"#", "(america/st_kitts)"},
    {"#", "(america/st_lucia)"},
    {"#", "(america/st_thomas)"},
    {"#", "(america/st_vincent)"},
    {"#", "(america/swift_current)"},
    {"#", "(america/thule)"},
    {"#", "(america/thule)"},
    {"#", "(america/thunder_bay)"},
    {"#", "(america/thunder_bay)"},
    {"#", "(america/tijuana)"},
    {"#", "(america/tijuana)"},
    {"#", "(america/toronto)"},
    {"#", "(america/toronto)"},
    {"#", "(america/tortola)"},
    {"#", "(america/vancouver)"},
    {"#", "(america/vancouver)"},
    {"#", "(america/whitehorse)"},
    {"#", "(america/whitehorse)"},
    {"#", "(america/winnipeg)"},
    {"#", "(america/winnipeg)"},
    {"#", "(america/yakutat)"},
    {"#", "(america/yakutat)"},
    {"#", "(america/yellowknife)"},
    {"#", "(america/yellowknife)"},
    {"#", "(antarctica/mcmurdo)"},
    {"#", "(antarctica/mcmurdo)"},
    {"#", "(asia/amman)"},
    {"#", "(asia/amman)"},
    {"#", "(asia/amman)"},
    {"#", "(asia/beirut)"},
    {"#", "(asia/beirut)"},
    {"#", "(asia/beirut)"},
    {"#", "(asia/damascus)"},
    {"#", "(asia/damascus)"},
    {"#", "(asia/damascus)"},
    {"#", "(asia/gaza)"},
    {"#", "(asia/gaza)"},
    {"#", "(asia/gaza)"},
    {"#", "(asia/hong_kong)"},
    {"#", "(asia/jerusalem)"},
    {"#", "(asia/jerusalem)"},
    {"#", "(asia/karachi)"},
    {"#", "(asia/karachi)"},
    {"#", "(asia/nicosia)"},
    {"#", "(asia/nicosia)"},
    {"#", "(asia/nicosia)"},
    {"#", "(asia/seoul)"},
    {"#", "(asia/tokyo)"},
    {"#", "(atlantic/bermuda)"},
    {"#", "(atlantic/bermuda)"},
    {"#", "(atlantic/canary)"},
    {"#", "(atlantic/canary)"},
    {"#", "(atlantic/faeroe)"},
    {"#", "(atlantic/faeroe)"},
    {"#", "(atlantic/madeira)"},
    {"#", "(atlantic/madeira)"},
    {"#", "(atlantic/reykjavik)"},
    {"#", "(atlantic/st_helena)"},
    {"#", "(australia/adelaide)"},
    {"#", "(australia/adelaide)"},
    {"#", "(australia/brisbane)"},
    {"#", "(australia/brisbane)"},
    {"#", "(australia/broken_hill)"},
    {"#", "(australia/broken_hill)"},
    {"#", "(australia/currie)"},
    {"#", "(australia/currie)"},
    {"#", "(australia/darwin)"},
    {"#", "(australia/darwin)"},
    {"#", "(australia/hobart)"},
    {"#", "(australia/hobart)"},
    {"#", "(australia/lindeman)"},
    {"#", "(australia/lindeman)"},
    {"#", "(australia/melbourne)"},
    {"#", "(australia/melbourne)"},
    {"#", "(australia/perth)"},
    {"#", "(australia/sydney)"},
    {"#", "(australia/sydney)"},
    {"#", "(etc/gmt)"},
    {"#", "(etc/uct)"},
    {"#", "(europe/amsterdam)"},
    {"#", "(europe/amsterdam)"},
    {"#", "(europe/amsterdam)"},
    {"#", "(europe/andorra)"},
    {"#", "(europe/andorra)"},
    {"#", "(europe/andorra)"},
    {"#", "(europe/athens)"},
    {"#", "(europe/athens)"},
    {"#", "(europe/athens)"},
    {"#", "(europe/belgrade)"},
    {"#", "(europe/belgrade)"},
    {"#", "(europe/belgrade)"},
    {"#", "(europe/berlin)"},
    {"#", "(europe/berlin)"},
    {"#", "(europe/berlin)"},
    {"#", "(europe/brussels)"},
    {"#", "(europe/brussels)"},
    {"#", "(europe/brussels)"},
    {"#", "(europe/bucharest)"},
    {"#", "(europe/bucharest)"},
    {"#", "(europe/bucharest)"},
    {"#", "(europe/budapest)"},
    {"#", "(europe/budapest)"},
    {"#", "(europe/budapest)"},
    {"#", "(europe/chisinau)"},
    {"#", "(europe/chisinau)"},
    {"#", "(europe/chisinau)"},
    {"#", "(europe/copenhagen)"},
    {"#", "(europe/copenhagen)"},
    {"#", "(europe/copenhagen)"},
    {"#", "(europe/dublin)"},
    {"#", "(europe/gibraltar)"},
    {"#", "(europe/gibraltar)"},
    {"#", "(europe/gibraltar)"},
    {"#", "(europe/helsinki)"},
    {"#", "(europe/helsinki)"},
    {"#", "(europe/helsinki)"},
    {"#", "(europe/istanbul)"},
    {"#", "(europe/istanbul)"},
    {"#", "(europe/istanbul)"},
    {"#", "(europe/kaliningrad)"},
    {"#", "(europe/kaliningrad)"},
    {"#", "(europe/kaliningrad)"},
    {"#", "(europe/kaliningrad)"},
    {"#", "(europe/kiev)"},
    {"#", "(europe/kiev)"},
    {"#", "(europe/kiev)"},
    {"#", "(europe/lisbon)"},
    {"#", "(europe/lisbon)"},
    {"#", "(europe/london)"},
    {"#", "(europe/london)"},
    {"#", "(europe/luxembourg)"},
    {"#", "(europe/luxembourg)"},
    {"#", "(europe/luxembourg)"},
    {"#", "(europe/madrid)"},
    {"#", "(europe/madrid)"},
    {"#", "(europe/madrid)"},
    {"#", "(europe/malta)"},
    {"#", "(europe/malta)"},
    {"#", "(europe/malta)"},
    {"#", "(europe/minsk)"},
    {"#", "(europe/minsk)"},
    {"#", "(europe/minsk)"},
    {"#", "(europe/minsk)"},
    {"#", "(europe/monaco)"},
    {"#", "(europe/monaco)"},
    {"#", "(europe/monaco)"},
    {"#", "(europe/moscow)"},
    {"#", "(europe/oslo)"},
    {"#", "(europe/oslo)"},
    {"#", "(europe/oslo)"},
    {"#", "(europe/paris)"},
    {"#", "(europe/paris)"},
    {"#", "(europe/paris)"},
    {"#", "(europe/prague)"},
    {"#", "(europe/prague)"},
    {"#", "(europe/prague)"},
    {"#", "(europe/riga)"},
    {"#", "(europe/riga)"},
    {"#", "(europe/riga)"},
    {"#", "(europe/rome)"},
    {"#", "(europe/rome)"},
    {"#", "(europe/rome)"},
    {"#", "(europe/simferopol)"},
    {"#", "(europe/simferopol)"},
    {"#", "(europe/simferopol)"},
    {"#", "(europe/sofia)"},
    {"#", "(europe/sofia)"},
    {"#", "(europe/sofia)"},
    {"#", "(europe/stockholm)"},
    {"#", "(europe/stockholm)"},
    {"#", "(europe/stockholm)"},
    {"#", "(europe/tallinn)"},
    {"#", "(europe/tallinn)"},
    {"#", "(europe/tallinn)"},
    {"#", "(europe/tirane)"},
    {"#", "(europe/tirane)"},
    {"#", "(europe/tirane)"},
    {"#", "(europe/uzhgorod)"},
    {"#", "(europe/uzhgorod)"},
    {"#", "(europe/uzhgorod)"},
    {"#", "(europe/vaduz)"},
    {"#", "(europe/vaduz)"},
    {"#", "(europe/vaduz)"},
    {"#", "(europe/vienna)"},
    {"#", "(europe/vienna)"},
    {"#", "(europe/vienna)"},
    {"#", "(europe/vilnius)"},
    {"#", "(europe/vilnius)"},
    {"#", "(europe/vilnius)"},
    {"#", "(europe/volgograd)"},
    {"#", "(europe/warsaw)"},
    {"#", "(europe/warsaw)"},
    {"#", "(europe/warsaw)"},
    {"#", "(europe/zaporozhye)"},
    {"#", "(europe/zaporozhye)"},
    {"#", "(europe/zaporozhye)"},
    {"#", "(europe/zurich)"},
    {"#", "(europe/zurich)"},
    {"#", "(europe/zurich)"},
    {"#", "(indian/antananarivo)"},
    {"#", "(indian/comoro)"},
    {"#", "(indian/mayotte)"},
    {"#", "(pacific/auckland)"},
    {"#", "(pacific/auckland)"},
    {"#", "(pacific/honolulu)"},
    {"#", "(pacific/johnston)"},
    {"#", "(pacific/pitcairn)"},
    {"amst", "asia/yerevan"},
    {"anast", "asia/anadyr"},
    {"anat", "asia/anadyr"},
    {"arst", "america/argentina/buenos_aires"},
    {"art", "america/argentina/buenos_aires"},
    {"azst", "asia/baku"},
    {"azt", "asia/baku"},
    {"ckt", "pacific/rarotonga"},
    {"clt", "america/santiago"},
    {"davt", "antarctica/davis"},
    {"easst", "pacific/easter"},
    {"east", "pacific/easter"},
    {"fkst", "atlantic/stanley"},
    {"fkt", "atlantic/stanley"},
    {"gest", "asia/tbilisi"},
    {"get", "asia/tbilisi"},
    {"gyt", "america/guyana"},
    {"iot", "indian/chagos"},
    {"irkst", "asia/irkutsk"},
    {"irkt", "asia/irkutsk"},
    {"kgt", "asia/bishkek"},
    {"kost", "pacific/kosrae"},
    {"krast", "asia/krasnoyarsk"},
    {"krat", "asia/krasnoyarsk"},
    {"lhdt", "australia/lord_howe"},
    {"lint", "pacific/kiritimati"},
    {"lkt", "asia/colombo"},
    {"magst", "asia/magadan"},
    {"magt", "asia/magadan"},
    {"mawt", "antarctica/mawson"},
    {"msk", "europe/moscow"},
    {"novst", "asia/novosibirsk"},
    {"novt", "asia/novosibirsk"},
    {"nut", "pacific/niue"},
    {"omsst", "asia/omsk"},
    {"omst", "asia/omsk"},
    {"petst", "asia/kamchatka"},
    {"pett", "asia/kamchatka"},
    {"pyt", "america/asuncion"},
    {"sgt", "asia/singapore"},
    {"tkt", "pacific/fakaofo"},
    {"tmt", "asia/ashgabat"},
    {"ulat", "asia/ulaanbaatar"},
    {"vet", "america/caracas"},
    {"vlast", "asia/vladivostok"},
    {"vlat", "asia/vladivostok"},
    {"volt", "europe/volgograd"},
    {"yakst", "asia/yakutsk"},
    {"yakt", "asia/yakutsk"},
    {"yekt", "asia/yekaterinburg"}};

using ZoneNames = absl::flat_hash_map<std::string, std::string>;

ZoneNames list_zone_names() {
  ZoneNames names;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kZoneFolder, ignored)) {
    const std::string name = entry.path().lexically_relative(kZoneFolder);
    if (absl::ascii_isupper(name[0]) && entry.is_regular_file(ignored)) {
      names.emplace(to_lower(name), name);
    }
  }
  return names;
}

std::optional<NamedTimeZone> find_named(const std::string& lower_name) {
  thread_local absl::flat_hash_map<std::string, NamedTimeZone> loaded;
  if (lower_name == "utc") {
    return NamedTimeZone{TimeZone(), "UTC"};
  }
  if (const auto found = loaded.find(lower_name); found != loaded.end()) {
    return found->second;
  }
  // Once the folder has been listed, a name that it lacks needs no thread to wait for the disk.
  static std::atomic<const ZoneNames*> listed = nullptr;
  if (const ZoneNames* names = listed.load(); names != nullptr && !names->contains(lower_name)) {
    return std::nullopt;
  }
  std::optional<NamedTimeZone> result;
  runtime::run_blocking([&] {
    static const auto names = list_zone_names();
    listed = &names;
    const auto found = names.find(lower_name);
    if (absl::TimeZone zone; found != names.end() && absl::LoadTimeZone(found->second, &zone)) {
      result = {TimeZone(zone), found->second};
    }
  });
  if (result) {
    loaded.emplace(lower_name, *result);
  }
  return result;
}

std::optional<TimeZone> find_moving(std::string_view abbreviation, std::string_view zone) {
  const std::optional<NamedTimeZone> named = find_named(std::string(zone));
  if (!named) {
    return std::nullopt;
  }
  thread_local absl::flat_hash_map<std::string_view, TimeZone> made;
  const auto [place, is_new] = made.try_emplace(abbreviation);
  if (is_new) {
    place->second = named->zone.as_abbreviated(to_upper(abbreviation));
  }
  return place->second;
}

// "UTC+3", "<+03>-3" or "+03:00", in which a plus means west of Greenwich. A second name and
// rules for daylight saving may follow.
std::optional<TimeZone> parse_posix(const std::string_view spec) {
  std::string_view text = spec;
  std::string_view name;
  if (take(text, '<')) {
    name = take_while(text, [](char c) { return c != '>'; });
    take(text, '>');
  } else {
    name = take_while(text, absl::ascii_isalpha);
  }
  const bool east = take_sign(text);
  int seconds = 0;
  int unit = 3600;
  for (const std::string_view part :
       split(take_while(text, [](char c) { return is_digit(c) || c == ':'; }), ':')) {
    int count = 0;
    if (unit == 0 || part.size() > 2 || !parse_whole(part, &count) || count > 59) {
      return std::nullopt;
    }
    seconds += count * unit;
    unit /= 60;
  }
  if (seconds >= kMaxOffsetSeconds || name.size() > kMaxNameBytes) {
    return std::nullopt;
  }
  const int offset = east ? seconds : -seconds;
  return text.empty() ? TimeZone::fixed(offset, to_upper(name)) : TimeZone::from_rule(spec);
}

std::optional<NamedTimeZone> from_seconds(double seconds_east) {
  if (!(std::fabs(seconds_east) < kMaxOffsetSeconds)) {
    return std::nullopt;
  }
  const auto seconds = static_cast<int>(std::fabs(seconds_east));
  std::string offset =
      fmt::format("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
  offset.resize(seconds % 60 != 0 ? 8 : (seconds % 3600 != 0 ? 5 : 2));
  const bool west = seconds_east <= -1;
  return NamedTimeZone{TimeZone::fixed(west ? -seconds : seconds, (west ? "-" : "+") + offset),
                       fmt::format(fmt::runtime(west ? "<-{0}>+{0}" : "<+{0}>-{0}"), offset)};
}

// "INTERVAL '-08:00'", which is what SET TIME ZONE INTERVAL stands for.
std::optional<NamedTimeZone> from_interval(std::string_view quoted) {
  if (!take(quoted, '\'') || !quoted.ends_with('\'')) {
    return std::nullopt;
  }
  const Interval offset = parse_interval(quoted.substr(0, quoted.size() - 1), -1);
  const std::int64_t seconds = offset.micros / kMicrosPerSecond;
  return offset.months == 0 && offset.days == 0 ? from_seconds(static_cast<double>(seconds))
                                                : std::nullopt;
}

}  // namespace

std::optional<NamedTimeZone> find_time_zone(std::string_view name) {
  if (double hours = 0; parse_whole(name.substr(name.starts_with('+') ? 1 : 0), &hours)) {
    return from_seconds(hours * 3600);
  }
  if (constexpr std::string_view kWord = "interval";
      equals_ignoring_case(name.substr(0, kWord.size()), kWord)) {
    return from_interval(trim_spaces(name.substr(kWord.size())));
  }
  if (auto named = find_named(to_lower(name))) {
    return named;
  }
  const auto zone = parse_posix(name);
  return zone ? std::optional(NamedTimeZone{*zone, to_upper(name)}) : std::nullopt;
}

std::optional<TimeZone> find_zone(std::string_view name) {
  const std::string lower_name = to_lower(name);
  for (const auto& [abbreviation, minutes] : kAbbreviations) {
    if (abbreviation == lower_name) {
      return TimeZone::fixed(minutes * 60);
    }
  }
  const auto* moving =
      std::ranges::find(kMovingAbbreviations, lower_name, [](auto& each) { return each.first; });
  if (moving != std::end(kMovingAbbreviations)) {
    return find_moving(moving->first, moving->second);
  }
  const auto named = find_named(lower_name);
  return named ? std::optional(named->zone) : parse_posix(name);
}

std::vector<std::string> all_zone_names() {
  std::vector<std::string> names;
  runtime::run_blocking([&] {
    for (const auto& [lower, name] : list_zone_names()) {
      names.push_back(name);
    }
  });
  std::ranges::sort(names);
  return names;
}

}  // namespace baton::types
