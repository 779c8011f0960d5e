// Holds what watchers were shown, and each copy of one instant, against the record of the writes.
// watchers.py has the form of a watcher's record.
package main

import (
	"bufio"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

type version struct{ key, value string }

var (
	writerOf   = map[version]*call{} // Unless it is known not to have taken effect
	replacerOf = map[version]*call{} // If an answer says which write that was
)

// Returns what the key must have held for the write to have had its outcome.
func (w *call) needs() string {
	switch {
	case w.op == "insert":
		return absent
	case w.condition != absent:
		return w.condition
	case w.outcome == done && w.has("p") && w.value != untold:
		return w.value
	case w.op == "erase" || w.has("e"):
		return something
	}
	return anything
}

func (w *call) mayFollow(value string) bool {
	needs := w.needs()
	return needs == value || needs == anything || needs == something && value != absent
}

func indexWrites(folder string, keys []*key) {
	if paths, _ := filepath.Glob(folder + "/*.shop.*.history"); len(paths) > 0 {
		shop = strings.TrimSuffix(filepath.Base(paths[0]), "history")
	}
	for _, k := range keys {
		for _, w := range k.writes {
			if w.op != "erase" && (w.outcome == done || w.outcome == unknown) {
				writerOf[version{k.name, w.id}] = w
			}
			if needs := w.needs(); w.outcome == done && needs != absent && needs != something && needs != anything {
				replacerOf[version{k.name, needs}] = w
			}
		}
	}
}

func isShops(name string) bool { return strings.Contains(name, "~") }

func (k *key) takesHolds() bool {
	number, err := strconv.Atoi(k.name[1:])
	return err == nil && number%4 == 3
}

func (w *call) mayHaveEnded(by int64) bool {
	early := int64(1)
	if w.number > 0 && w.has("l") && events["@wrong time"] != nil {
		early, _ = allowance(w)
	}
	return w.number > 0 && w.sent+(w.number-early)*ms <= by
}

// Returns a write that was acknowledged before `since`, and that a copy lacks if it has this value and was made by `until`.
// It may lack a hold that can have ended by `endedBy`.
func (k *key) lacked(value string, since, until, endedBy int64) *call {
	held := writerOf[version{k.name, value}]
	if next := replacerOf[version{k.name, value}]; next != nil && next.answered < since {
		return next
	}
	after := int64(0) // The copy's state may have been made as late as this.
	if held != nil {
		after = held.answered
	}
	for i := 0; value == absent && i < len(k.writes); i++ {
		if w := k.writes[i]; (w.op == "erase" || w.mayHaveEnded(endedBy)) && (w.outcome == done || w.outcome == unknown) && w.sent <= until {
			after = max(after, w.answered)
		}
	}
	for _, w := range k.writes {
		if w.outcome == done && w.sent > after && w.answered < since {
			return w
		}
	}
	return nil
}

// The sum of each sale's accounts, unless that is zero. A transfer is an atomic, and leaves it so.
type balances map[string]int

// The shop whose sales are in this record. A rescue may have left an earlier one's half applied.
var shop = "none"

func (b balances) add(name, value string, sign int) {
	if strings.HasSuffix(name, "/account") && strings.Contains(name, shop) {
		sale := name[strings.Index(name, "~"):]
		amount, _ := strconv.Atoi(value)
		if b[sale] += sign * amount; b[sale] == 0 {
			delete(b, sale)
		}
	}
}

// For a scan that claims to be of one instant. checkScan sees to the rest.
func checkInstant(c *call, keys []*key) {
	rows, sums, latest := make(map[string]string, len(c.rows)), balances{}, &call{sent: c.sent}
	for _, row := range c.rows {
		name, value, _ := strings.Cut(row, "=")
		isBalance := strings.HasSuffix(name, "/account") && value != "0"
		if doctored("torn-backup", isBalance && !c.has("f")) || doctored("torn-file", isBalance && c.has("f")) || doctored("file-row", value == "p" && c.has("f")) {
			continue
		}
		rows[name] = value
		sums.add(name, value, 1)
		if w := writerOf[version{name, value}]; w != nil && w.sent > latest.sent {
			latest = w
		}
	}
	if c.has("f") {
		count["default backups read"]++
	}
	if count["instants"]++; len(sums) > 0 {
		wrong(c.by.promises, "an instant has a part of an atomic", c.answered, c.who, c.sent, sums)
	}
	for _, k := range keys {
		value, ok := rows[k.name]
		if !ok && k.first > latest.sent {
			continue
		}
		if w := writerOf[version{k.name, value}]; w != nil && w.number > 0 {
			count["holds in instants judged"]++
			isOwed := len(k.writes) == 1 && w.answered < c.sent && !w.mayHaveEnded(c.endedBy())
			if doctored("hold-in-dump", isOwed && !c.has("f")) || doctored("hold-in-file", isOwed && c.has("f")) || doctored("hold-restored", isOwed && c.endedBy() > c.answered) {
				ok = false
			}
		}
		// A scan may lack this row, so only the check of an instant can tell.
		if first := k.writes[0]; !ok || doctored("cut", len(k.writes) == 1 && first.number == 0 && first.sent > c.sent && first.answered < latest.sent) {
			value = absent
		}
		if w := k.lacked(value, latest.sent, c.answered, c.endedBy()); w != nil {
			wrong(c.by.promises, "an instant lacks an earlier write", latest.sent, c.who, c.sent, k.name, value, *w, *latest)
		}
	}
}

// What one watch has shown of a key.
type watched struct {
	first  *call // Wrote the row with which the watch began
	latest *call // Of the writes that were shown, the last to begin
}

// One watch, from its rows until it falls behind. It goes on across resumes.
type watch struct {
	who, low, high   string
	began, inForceAt int64
	tokenAt          int64 // When the last token arrived
	rows             map[string]string
	keys             map[string]watched
	shown            map[*call]bool
	sums             balances
	latest, instant  int64 // When the last of the shown writes began: now, and as of the last instant
}

func (v *watch) value(name string) string {
	if value, ok := v.rows[name]; ok {
		return value
	}
	return absent
}

func (v *watch) set(name, value string) {
	v.sums.add(name, v.rows[name], -1)
	v.sums.add(name, value, 1)
	if v.rows[name] = value; value == absent {
		delete(v.rows, name)
	}
}

// Says what is wrong with a change that had arrived by `at`, or "".
func (v *watch) objection(k *key, kind, value string, at int64) string {
	before := v.value(k.name)
	w, held, next := writerOf[version{k.name, value}], writerOf[version{k.name, before}], replacerOf[version{k.name, before}]
	switch {
	case kind == "put" && (w == nil || w.sent > at):
		return "a write that was not made"
	case kind == "put" && v.shown[w]:
		return "a write twice"
	case kind == "put" && v.keys[k.name].latest != nil && w.answered < v.keys[k.name].latest.sent:
		return "a key's writes out of order"
	case kind == "put" && !w.mayFollow(before), kind != "put" && before == absent,
		next != nil && next != w && (kind != "delete" || next.op != "erase"):
		return "a change that does not follow the last"
	case kind == "expire" && held != nil:
		if early, _ := allowance(held); held.number == 0 || at < held.sent+(held.number-early)*ms {
			return "an expiry before its time"
		}
	case kind == "delete":
		for _, w := range k.writes {
			if w.op == "erase" && (w.outcome == done || w.outcome == unknown) && w.sent < at && w.mayFollow(before) {
				return ""
			}
		}
		return "a delete that was not made"
	}
	return ""
}

func (v *watch) change(words []string, at int64, byName map[string]*key) {
	kind, name, value, previous := words[0], words[1], words[2], words[3]
	if v.inForceAt != 0 {
		count["watched "+kind]++
		count["changes watched"]++
	}
	if kind == "delete-range" {
		for other := range v.rows {
			if other >= name && other < value {
				v.set(other, absent)
			}
		}
		return
	}
	k, w, problem := byName[name], writerOf[version{name, value}], ""
	if name < v.low || name >= v.high || k == nil && !isShops(name) {
		problem = "a key that nobody wrote in its range"
	} else if v.inForceAt != 0 && previous != untold && previous != v.value(name) {
		problem = "a wrong previous value"
	} else if k != nil && (v.inForceAt != 0 || kind == "put" && w == nil) {
		problem = v.objection(k, kind, value, at)
	}
	if problem != "" {
		wrong("G67", "a watch showed "+problem, at, v.who, at, words, "after", v.value(name))
	}
	if w != nil {
		if w.answered < v.instant {
			wrong("G69", "a watch's instant lacked an earlier write", at, v.who, at, v.instant, *w)
		}
		seen := v.keys[name]
		if seen.latest == nil || w.sent > seen.latest.sent {
			seen.latest = w
		}
		if v.inForceAt == 0 {
			seen.first = w
		}
		v.keys[name], v.shown[w], v.latest = seen, true, max(v.latest, w.sent)
	}
	v.set(name, value)
}

func (v *watch) checkFirstRows(keys []*key) {
	for _, k := range keys {
		if k.name < v.low || k.name >= v.high {
			continue
		}
		if doctored("rows", k.writes[0].id == "p") {
			v.set(k.name, absent)
		}
		if w := k.lacked(v.value(k.name), v.began, v.inForceAt, v.inForceAt); w != nil {
			wrong("G67", "a watch's rows lacked a write", v.began, v.who, v.began, *w)
		}
	}
}

// A write is owed once a later one to its key has been shown, or the watch has outlasted all writers.
func (v *watch) checkNoneSkipped(keys []*key, hasOutlasted bool) {
	for _, k := range keys {
		if k.name < v.low || k.name >= v.high || v.inForceAt == 0 {
			continue
		}
		seen := v.keys[k.name]
		for _, w := range k.writes {
			isAfterRows := w.sent > v.inForceAt || seen.first != nil && w.sent > seen.first.answered
			isOwed := hasOutlasted || seen.latest != nil && seen.latest.sent > w.answered
			if w.outcome == done && w.op != "erase" && isAfterRows && isOwed && !v.shown[w] {
				wrong("G67", "a watch skipped a write", w.answered, v.who, *w)
			}
		}
	}
}

// `last` is a dump from after the last write. Its holds may have ended since.
func (v *watch) checkLastRows(last *call) {
	rows := map[string]bool{}
	for _, row := range last.rows {
		name, value, _ := strings.Cut(row, "=")
		w := writerOf[version{name, value}]
		hasEnded := v.value(name) == absent && w != nil && w.mayHaveEnded(v.tokenAt)
		if rows[name] = true; name >= v.low && name < v.high && !hasEnded && value != v.value(name) {
			wrong("G67", "a watcher's copy differs at the end", last.sent, v.who, row, v.value(name))
		}
	}
	for name, value := range v.rows {
		if !rows[name] {
			wrong("G67", "a watcher's copy differs at the end", last.sent, v.who, name, "is absent, and not", value)
		}
	}
	count["watchers' copies compared"]++
}

// Returns a batch of changes, perhaps falsified, and what of it is put off until the next.
func doctorBatch(batch [][]string, isInstant bool) (now, later [][]string) {
	for i := 0; *doctor != "" && i < len(batch); i++ {
		words, others := batch[i], append(batch[:i:i], batch[i+1:]...)
		isProbes, w := !isInstant && strings.HasSuffix(words[1], "500!"), writerOf[version{words[1], words[2]}]
		next, isOvertaken := -1, false // The key's next change; and whether a later write is in the batch
		for j := len(batch) - 1; j >= 0; j-- {
			if j > i && batch[j][1] == words[1] {
				next = j
			}
			if other := writerOf[version{batch[j][1], batch[j][2]}]; w != nil && other != nil && other.sent > w.answered {
				isOvertaken = true
			}
		}
		switch {
		case doctored("skipped", isProbes), doctored("unexpired", words[0] == "expire"), doctored("uncleared", words[0] == "delete" && isShops(words[1])):
			return others, nil
		case doctored("repeated", isProbes):
			return append(batch, words), nil
		case doctored("swapped", isProbes && next >= 0):
			batch[i], batch[next] = batch[next], words
		case doctored("previous", words[3] != untold):
			words[3] = "another"
		case doctored("phantom", isProbes):
			words[2] = "phantom"
		case doctored("torn-watch", isInstant && next < 0 && strings.HasSuffix(words[1], "/account")),
			doctored("cut-watch", isInstant && next < 0 && isOvertaken):
			return others, [][]string{words}
		}
	}
	return batch, nil
}

func isJustAfter(kind string, at int64) bool {
	for _, f := range faults {
		if f.Kind == kind && f.End < at && at < f.Healthy+1000*ms {
			return true
		}
	}
	return false
}

func checkWatcher(path string, keys []*key, byName map[string]*key, last *call) {
	file, _ := os.Open(path)
	defer file.Close()
	var v *watch
	var batch [][]string
	for in := bufio.NewReader(file); ; {
		line, err := in.ReadString('\n')
		if err != nil {
			break
		}
		words := strings.Fields(line)
		at, _ := strconv.ParseInt(words[1], 10, 64)
		switch words[0] {
		case "begin":
			v = &watch{who: strings.TrimSuffix(filepath.Base(path), ".watch"), low: words[2], high: words[3], began: at,
				rows: map[string]string{}, keys: map[string]watched{}, shown: map[*call]bool{}, sums: balances{}}
		case "behind":
			v.checkNoneSkipped(keys, false)
			v.checkFallingBehind(keys, at)
			v = nil
		case "token", "instant":
			changes := batch
			if batch = nil; v.inForceAt != 0 && strings.Contains(watchFalsehoods, " "+*doctor+",") {
				changes, batch = doctorBatch(changes, words[0] == "instant")
			}
			for _, change := range changes {
				v.change(change, at, byName)
			}
			if v.tokenAt = at; v.inForceAt == 0 {
				v.inForceAt = at
				v.checkFirstRows(keys)
				count["watches begun with the rows"]++
			}
			isSteady := strings.HasSuffix(v.who, "steady")
			if doctored("behind", isSteady && during("@minority", at-1, at) != nil) || doctored("behind-restarts", isSteady && isJustAfter("kill_two", at)) {
				v.checkFallingBehind(keys, at)
			}
			if words[0] == "instant" {
				count["instants watched"]++
				if v.instant = v.latest; len(v.sums) > 0 {
					wrong("G69", "a watch's instant had a part of an atomic", at, v.who, at, v.sums)
				}
			}
		default:
			batch = append(batch, words)
		}
	}
	if v != nil {
		v.checkNoneSkipped(keys, last != nil)
	}
	if v != nil && last != nil {
		v.checkLastRows(last)
	}
}

const watchFalsehoods = " skipped, unexpired, uncleared, repeated, swapped, previous, phantom, torn-watch, cut-watch,"

func checkWatchers(folder string, keys []*key, byName map[string]*key, last *call) {
	paths, _ := filepath.Glob(folder + "/*.watch")
	for _, path := range paths {
		checkWatcher(path, keys, byName, last)
	}
	if events["@rescue"] == nil && count["watchers' copies compared"] != 3 {
		violation("G67 I2", "a watch was not in force at the end", count["watchers' copies compared"])
	}
}
