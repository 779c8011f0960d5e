roamtree_layer(store TEST_SHARDS 4 SUBFOLDERS pages
               USES roamtree_tree ${lmdb_archive} WITHOUT routing walk balance client
               TEST_USES roamtree_simulated_disk)
foreach(call fdatasync pwrite writev)
  target_link_options(roamtree_store INTERFACE LINKER:--wrap=${call},--undefined=__wrap_${call})
endforeach()
add_subdirectory(simulated)
if(ROAMTREE_TESTS)
  add_subdirectory(crash)
endif()
