// Judges a watcher that was told that it had fallen behind, by the reasons in docs/watching.md.
package main

import (
	"hash/crc32"
	"strings"
)

const (
	tokenLife = 60_000 * ms
	// What one group keeps, and one server with the least --memory-mib of any run.
	keptBytes = 16 << 20
	// "A token follows any change within a second."
	tokenDelay = 1000 * ms
	// The rig learns of members and snapshots by looking, so up to this much later.
	lookDelay = 5000 * ms
)

// The time for which the last token stands. That is before it arrived, if the watcher lagged or a group was down.
func (v *watch) tokenTime(keys []*key) int64 {
	if v.inForceAt == 0 {
		return v.began
	}
	since := v.began
	for _, f := range events["@status"] {
		if f.Who != "not" && f.End < v.tokenAt {
			since = max(since, f.Start)
		}
	}
	for _, k := range keys {
		if k.name < v.low || k.name >= v.high {
			continue
		}
		for _, w := range k.writes {
			if w.outcome == done && w.op != "erase" && w.sent > v.inForceAt && !v.shown[w] {
				since = min(since, w.sent)
			}
		}
	}
	return max(v.began, since-tokenDelay)
}

// As value_of in record.py.
func valueBytes(id string, isLarge bool) int {
	crc := int(crc32.ChecksumIEEE([]byte(id)))
	switch {
	case isLarge && crc%20 == 1 && crc/20%2 == 1:
		return 16384
	case isLarge && crc%20 == 1:
		return len(id) + 1 + crc%16001
	case crc%100 == 0:
		return len(id) + 1 + crc%3001
	}
	return len(id) + 1 + crc%7
}

// Of all groups together, since the record does not say where a key was. Each row counts as it comes and as it goes.
func changedBytes(keys []*key, from, to int64) (sum int) {
	isLarge := strings.Contains(strings.Join(events["@run"][0].Promises, " "), "C1")
	for _, k := range keys {
		keyBytes := len(k.name)
		if isLarge && k.name[3]%3 == 0 {
			keyBytes = 1024
		}
		for _, w := range k.writes {
			if w.outcome == done && w.op != "erase" && w.answered > from && w.sent < to {
				sum += 2 * (keyBytes + valueBytes(w.id, isLarge) + 30)
			}
		}
	}
	return sum
}

// Whether the member restarted, was replaced or caught up by a snapshot.
func hasForgotten(member, group string, from, to int64) bool {
	for _, f := range during("@down", from, to) {
		if f.Who == member && f.End < to {
			return true
		}
	}
	for _, f := range during("@snapshot", from, to) {
		if f.Who == member+" "+group {
			return true
		}
	}
	for _, f := range during("@members", from, to+lookDelay) {
		if members, ok := f.Members[group]; ok && !strings.Contains(strings.Join(members, " "), member) {
			return true
		}
	}
	return false
}

func hasAGroupForgotten(from, to int64) bool {
	lists := events["@members"]
	for i, list := range lists {
		if list.Start > to || i+1 < len(lists) && lists[i+1].End < from {
			continue
		}
		for group, members := range list.Members {
			all := len(members) > 0
			for _, member := range members {
				all = all && hasForgotten(member, group, from, to)
			}
			if all {
				return true
			}
		}
	}
	return false
}

func (v *watch) checkFallingBehind(keys []*key, at int64) {
	since, reason := v.tokenTime(keys), ""
	switch {
	case at-since >= tokenLife:
		reason = "an old token"
	case hasAGroupForgotten(since, at):
		reason = "every member of a group forgot"
	case changedBytes(keys, since, at) >= keptBytes:
		reason = "too many changes"
	case during("@rescue", since, at) != nil:
		reason = "a rescue"
	default:
		violation("G68", "a watcher fell behind for no stated reason", v.who, "at", at, "with a token of", since)
		return
	}
	count["watches that fell behind: "+reason]++
}
