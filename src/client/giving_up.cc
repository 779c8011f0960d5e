#include "client/giving_up.h"

#include "client/client_impl.h"

namespace roamtree {
namespace {

thread_local GivingUp::Label current_label;

}  // namespace

void GivingUp::set_label(Label label) { current_label = label; }

GivingUp::Label GivingUp::label() { return current_label; }

void GivingUp::give_up(Client& client, Label label) {
  if (client::Runner* runner = client.impl_->started_runner()) runner->give_up(label);
}

void GivingUp::give_up_all(Client& client, void (*last)()) {
  client::Runner* runner = client.impl_->started_runner();
  runner != nullptr ? runner->stop_then(last) : last();
}

}  // namespace roamtree
