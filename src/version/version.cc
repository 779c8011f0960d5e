#include "version/version.h"

#include "stamp.h"

namespace roamtree::version {

const char* release() { return ROAMTREE_VERSION; }
const char* commit() { return ROAMTREE_COMMIT; }
const char* full() { return ROAMTREE_VERSION "+" ROAMTREE_COMMIT; }

}  // namespace roamtree::version
