// Which release this program is, and which commit it was built from.
#pragma once

namespace roamtree::version {

// Such as "0.3.0".
const char* release();
// Twelve hexadecimal digits, followed by "-dirty" if some files had been changed; or "unknown".
const char* commit();
// Both in one word, such as "0.3.0+48e6905c1a2b".
const char* full();

}  // namespace roamtree::version
