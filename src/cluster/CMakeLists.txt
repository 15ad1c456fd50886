find_package(nlohmann_json REQUIRED GLOBAL)

baton_layer(cluster baton_paging nlohmann_json::nlohmann_json absl::strings)
