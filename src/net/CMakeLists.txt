roamtree_layer(net USES roamtree_flow OpenSSL::SSL)
