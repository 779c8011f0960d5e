# Writes the version and the commit into the header STAMP. Every build runs this script, and the
# header is touched only if its text changes.
#
# The commit is the first that is known of: COMMIT, the one that `git archive` has written into
# archived_commit.txt, and the one that is checked out in SOURCES. A repository that merely
# encloses SOURCES is not asked, since it is some other project's.

function(ask_git answer)
  execute_process(COMMAND git --no-optional-locks -C ${SOURCES} ${ARGN}
                  OUTPUT_VARIABLE output OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  set(${answer} "${output}" PARENT_SCOPE)
endfunction()

if(NOT COMMIT)
  file(STRINGS ${SOURCES}/src/version/archived_commit.txt COMMIT REGEX "^[0-9a-f]+$")
endif()
if(NOT COMMIT AND EXISTS ${SOURCES}/.git)
  ask_git(COMMIT rev-parse HEAD)
  ask_git(changes status --porcelain --untracked-files=no)
endif()
if(NOT COMMIT)
  set(COMMIT unknown)
endif()
string(SUBSTRING ${COMMIT} 0 12 COMMIT)
if(changes)
  string(APPEND COMMIT -dirty)
endif()

file(CONFIGURE OUTPUT ${STAMP} @ONLY CONTENT [[
#define ROAMTREE_VERSION "@VERSION@"
#define ROAMTREE_COMMIT "@COMMIT@"
]])
