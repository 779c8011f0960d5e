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
  # Expected to fail: journal/a-rescue-finds-nothing-to-rescue.md. A change that redraws the seeds
  # may hide that bug without fixing it.
  add_test(NAME sim_known_issue_nothing_to_rescue COMMAND ${sim} --kind two-bad-disks --seed 81000058)
  set_tests_properties(sim_known_issue_nothing_to_rescue PROPERTIES
                       PASS_REGULAR_EXPRESSION "FAILED: The rescue failed: No group has lost its majority")
  if(ROAMTREE_PLANTED_BUGS)
    add_test(NAME sim_catches_planted_bugs COMMAND ${here}/check-planted-bugs ${sim})
  endif()
endif()
