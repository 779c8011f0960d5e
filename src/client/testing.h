// A network that keeps all that a client sends, with its flat calls as continuations.
#pragma once

#include "routing/testing.h"
#include "walk/flat_calls.h"

namespace roamtree::client {

struct InflatingNetwork : routing::ScriptedNetwork {
  void send(LinkId link, std::string_view bytes) override {
    ScriptedNetwork::send(link, bytes);
    pb::Packet packet;
    RT_CHECK(packet.ParseFromString(std::string(bytes)));
    for (const std::string& field : packet.call_sections()) {
      net::CallSection section;
      RT_CHECK(net::read_section(field, section));
      headers.push_back(section.header);
      net::FlatCall call;
      for (net::CallReader reader(section.calls); reader.next(call);) {
        walk::inflate(section, call, sent.emplace_back(link).continuation);
      }
    }
  }

  std::vector<net::CallHeader> headers;
};

}  // namespace roamtree::client
