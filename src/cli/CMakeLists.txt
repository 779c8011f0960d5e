roamtree_layer(cli USES roamtree_monitor roamtree_gateway roamtree_backup absl::time CLI11::CLI11
                        tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json)
roamtree_program(roamtree cli)
