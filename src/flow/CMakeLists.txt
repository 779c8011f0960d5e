roamtree_layer(flow USES roamtree_base roamtree_proto)
