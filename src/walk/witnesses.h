// Confirms reads in the round trip that answers them. Whoever ships a read to its home, a client or
// a relay, asks a follower at the same time whether it still follows that home.
//
// A home answers a read as it arrives, and the reply is *provisional* until a majority is known to
// have been in the home's term after the call began (home/provisional_answers.h). No later home had
// been elected by then, so the reply misses no write that was acknowledged before the call.
//
//  1. At the end of a turn the shipper chooses *witnesses* for each group that it has shipped reads
//     to: enough followers to make a majority with the home. It asks each once for all those reads,
//     and tells the home that it has. A relay that is a follower is its own witness.
//  2. A witness answers with a digest of its term, its incarnation and its leader's generation
//     (raft/term_digest.h), and with its steady clock.
//  3. The home sends the provisional replies at once. It names the voters whose word it would take
//     itself, the digest that each must give, and how many of them make a quorum. So the shipper's
//     directory is only a hint. If a reply rests on a hold, it also names a deadline on each clock.
//  4. The shipper keeps the replies until that many witnesses have given those digests, before
//     those deadlines, in answer to questions that left no earlier than the reads did.
//
// If a witness is late or disagrees, the others are asked. If they do not help either, the reads
// are refused, and so tried again. A witness is relied on only while it answers promptly, and with
// none the home asks its followers itself, which takes a second round trip.
//
// A question may cost two packets, where the home's own round is shared by all its callers. So no
// other server is asked while the topology says that packets are dear.
//
// tools/model/witnesses.h checks these rules, and journal/witnesses.md compares the two ways.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "base/random.h"
#include "routing/directory.h"
#include "walk/environment.h"
#include "walk/witness_questions.h"

namespace roamtree::walk {

// Turns each of these encoded replies and flat answers into a refusal that goes the same way.
void replace_with_refusals(std::string& replies, pb::Reply::Status status,
                           net::Transport& transport);

class Witnesses {
 public:
  // `local_homes` is null in a client.
  Witnesses(const Clock& clock, Random& random, net::Transport& transport,
            const routing::Directory& directory, LocalHomes* local_homes)
      : clock_(clock),
        transport_(transport),
        directory_(directory),
        local_homes_(local_homes),
        questions_(random, transport) {}

  // A read, or a write that may be answered as one, has been posted to its home.
  void note_read(PeerId home, GroupId group) {
    if (last_read_ != std::pair(group, home)) note_other_read(home, group);
  }
  // Asks the witnesses for this turn's reads. Call it once, just before the transport's flush.
  // Returns when `give_up_late` should next be called.
  Instant ask(Instant now);
  // Answers a packet's questions, and takes its answers and its provisional replies.
  void receive(pb::Packet& packet, Instant now);
  // Goes round the witnesses that are late.
  void give_up_late(Instant now);
  // Hands over the encoded replies that those two have confirmed, or have turned into refusals.
  void release(absl::FunctionRef<void(PeerId home, std::string_view replies)> take);
  // For a client, whenever calls begin: a number that no copy of the client has.
  void renumber(uint64_t drawn) { questions_.set_salt(drawn); }

 private:
  // What one witness has said of one group.
  struct Word {
    PeerId witness = kNobody;
    // The flushes of the latest question, and of the latest that was answered.
    uint64_t asked = 0;
    uint64_t answered = 0;
    uint64_t digest = 0;
    uint64_t steady_id = 0;
    int64_t steady_ms = 0;
    // It follows nobody, and is not chosen before this.
    Instant useless_until{};
  };
  struct Group {
    absl::InlinedVector<Word, 2> words;
    // The latest flush that has a read for the group, and the home that it goes to.
    uint64_t read_in = 0;
    PeerId home = kNobody;

    Word& word_of(PeerId witness);
  };
  // Provisional replies, as their home sent them.
  struct Kept {
    pb::ProvisionalReplies message;
    PeerId home = kNobody;
    size_t bytes = 0;
    Instant due_at = kNever;
    bool has_asked_all = false;
  };
  enum class Verdict { kConfirms, kDenies, kTooLate, kAwaited, kNotAsked };

  void note_other_read(PeerId home, GroupId group);
  bool is_own_witness(GroupId group) const;
  void choose_witnesses(GroupId id, PeerId home, Instant now);
  void ask(Word& word, GroupId id, Instant now);
  void answer_questions(const pb::Packet& packet);
  void take_answer(PeerId witness, const pb::WitnessAnswer& answer, Instant now);
  void keep(PeerId home, pb::ProvisionalReplies& message);
  Verdict verdict_of(const pb::ProvisionalReplies& message, int index, Group& group);
  void settle_all(Instant now);
  // Returns whether the replies may be released.
  bool settle(Kept& kept, Instant now);
  void ask_all(Kept& kept, Instant now);
  void refuse(Kept& kept, pb::Reply::Status status);

  const Clock& clock_;
  net::Transport& transport_;
  const routing::Directory& directory_;
  LocalHomes* const local_homes_;

  WitnessQuestions questions_;
  absl::flat_hash_map<GroupId, Group> groups_;
  // Where this turn's reads go.
  std::vector<std::pair<GroupId, PeerId>> read_;
  std::pair<GroupId, PeerId> last_read_;
  std::vector<std::unique_ptr<Kept>> waiting_;
  std::vector<std::unique_ptr<Kept>> settled_;
  // These keep their memory for later replies.
  std::vector<std::unique_ptr<Kept>> spare_;
  size_t spare_bytes_ = 0;
  size_t kept_bytes_ = 0;
};

}  // namespace roamtree::walk
