add_subdirectory(world)

roamtree_layer(sim USES roamtree_world roamtree_server roamtree_admin roamtree_simulated_disk
                        roamtree_check absl::failure_signal_handler absl::symbolize CLI11::CLI11
                        nlohmann_json::nlohmann_json
               TEST_SHARDS 8)
roamtree_program(roamtree-sim sim)

if(ROAMTREE_TESTS)
  set(sim $<TARGET_FILE:roamtree-sim>)
  set(here ${CMAKE_CURRENT_SOURCE_DIR})
  add_test(NAME sim_is_deterministic COMMAND ${here}/check-determinism ${sim})
  add_test(NAME sim_seeds_that_once_failed COMMAND ${sim} --seeds-from ${here}/seeds-that-failed.txt)
  if(ROAMTREE_PLANTED_BUGS)
    add_test(NAME sim_catches_planted_bugs COMMAND ${here}/check-planted-bugs ${sim})
  endif()
endif()
