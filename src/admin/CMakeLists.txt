roamtree_layer(admin USES roamtree_client nlohmann_json::nlohmann_json)
