"""client.h: `ping` succeeds only if a server has answered within the last second, or does so in time.

Trigger: a client with no thread of its own ends a call while its routine query is unanswered. The answer arrives, and then every
server dies. The program's next call is a ping.
Expected: kRefused.
Got: kDone, however long ago the servers died.
How often: every time.
Cause: Discovery::take_time dates an answer by when it is read, and this one has lain in the socket.
Fix: for `is_in_contact`, date an answer by when its question was asked.

--control gives the client its own thread.
"""
import subprocess, time
import rig

SOURCE = r"""
#include <roamtree/client.h>
#include <iostream>
int main(int, char** words) {
  roamtree::Client client({.cluster = {"127.0.0.1:7400"}, .own_thread = words[1][0] == '1'});
  for (std::string line; std::getline(std::cin, line);) {
    if (line == "ping") {
      std::cout << client.ping(std::chrono::seconds(2)).ok() << std::endl;
    } else {
      std::cout << client.get("seat", {.timeout = std::chrono::milliseconds(150)}).ok() << std::endl;
    }
  }
}
"""


def find_fault(folder):
    cluster = rig.Cluster(f"{folder}/cluster", "--rtt-ms", 200)
    program = subprocess.Popen([rig.compile_cxx(SOURCE, f"{folder}/program"), str(int(rig.CONTROL))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call(name):
        print(name, file=program.stdin, flush=True)
        return program.stdout.readline() == "1\n"

    rig.wait_for(lambda: call("ping"), 20, "a first ping")
    time.sleep(1.5)
    call("get")
    time.sleep(0.5)
    cluster.kill(0, 1, 2)
    time.sleep(5)
    if call("ping"):
        return "ping succeeded 5 s after every server was killed"


rig.main(find_fault)
