// Which release this program is, and which commit it was built from.
#pragma once

namespace roamtree::version {

// Such as "1.2.0". It is stated only in the top CMakeLists.txt.
const char* release();
// Twelve hexadecimal digits, followed by "-dirty" if some files had been changed; or "unknown".
const char* commit();
// Both in one word, such as "1.2.0+48e6905c1a2b".
const char* full();

}  // namespace roamtree::version
