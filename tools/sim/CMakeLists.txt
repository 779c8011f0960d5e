add_subdirectory(world)

# A simulated cluster runs on one thread, so it has no race to find.
if(ROAMTREE_SANITIZE STREQUAL thread)
  return()
endif()

roamtree_layer(sim USES roamtree_world roamtree_server roamtree_admin roamtree_simulated_disk
                        roamtree_backup roamtree_check absl::failure_signal_handler absl::symbolize CLI11::CLI11
                        nlohmann_json::nlohmann_json
               TEST_SHARDS 48)
roamtree_program(roamtree-sim sim)

if(ROAMTREE_TESTS)
  set(sim $<TARGET_FILE:roamtree-sim>)
  set(here ${CMAKE_CURRENT_SOURCE_DIR})
  add_test(NAME sim_is_deterministic COMMAND ${here}/check-determinism ${sim})
  add_executable(planted-stories EXCLUDE_FROM_ALL
                 planted/main.cc doubtful_time_test.cc five_replicas_test.cc
                 mark_test.cc retirement_test.cc watch_test.cc witness_test.cc
                 ${PROJECT_SOURCE_DIR}/src/store/fingerprint_table_test.cc)
  target_link_libraries(planted-stories roamtree_sim GTest::gmock)
  set_target_properties(planted-stories PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  if(ROAMTREE_PLANTED_BUGS)
    add_dependencies(roamtree-sim planted-stories)
    add_test(NAME sim_catches_planted_bugs COMMAND ${here}/check-planted-bugs ${sim})
  endif()
endif()
