roamtree_layer(gateway USES roamtree_client roamtree_monitor absl::strings
                            OpenSSL::SSL PkgConfig::xxhash ${lua_library})
