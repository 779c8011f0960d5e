// The tutorial's box office, through a gateway, with the Redis client redigo:
//
//	go run box_office.go PORT hold|extend|buy|release SEAT BUYER
//	go run box_office.go PORT sell|refund BUYER ORDER
//	go run box_office.go PORT cart BUYER SECONDS
//	go run box_office.go PORT taken
package main

import (
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/gomodule/redigo/redis"
)

const (
	holdSeconds       = 600
	seatsForEachBuyer = 6
	seatsInAnOrder    = 4
	seatsInACart      = 2
	seatsInCarts      = 3
	notHeld           = "you do not hold that seat"
	overLimit         = "over your limit"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// A server would keep a redis.Pool.
func do(command string, words ...any) (any, error) {
	gateway, err := redis.Dial("tcp", "127.0.0.1:"+os.Args[1])
	if err != nil {
		return nil, err
	}
	defer gateway.Close()
	return gateway.Do(command, words...)
}

// once makes a write at most once, though it is sent again after UNKNOWN or a broken connection.
func once(command ...any) (any, error) {
	words := append([]any{must(do("RT.ID"))}, command...)
	reply, first := do("RT.ONCE", words...)
	if _, isReply := first.(redis.Error); first == nil || isReply && !strings.HasPrefix(first.Error(), "UNKNOWN") {
		return reply, first
	}
	if reply, err := do("RT.ONCE", words...); err == nil {
		return reply, nil
	}
	// A refusal of the repeat says nothing about the first attempt.
	return nil, first
}

// text gives "" for a null.
func text(reply any, err error) string {
	bytes, _ := must(reply, err).([]byte)
	return string(bytes)
}

// steps runs RT.ATOMIC or RT.CLAIM, and returns its outcome and the rest of its reply.
func steps(command ...any) (string, []any) {
	reply := must(redis.Values(once(command...)))
	return text(reply[0], nil), reply[1:]
}

func either(isYes bool, yes, no string) string {
	if isYes {
		return yes
	}
	return no
}

func takenSeats() (rows [][]string) {
	for _, row := range must(redis.Values(do("RT.RANGE", "gala/", "gala0", 1024))) {
		rows = append(rows, must(redis.Strings(row, nil)))
	}
	return rows
}

func seatsOf(buyer, order string) (seats []string) {
	for _, row := range takenSeats() {
		if row[1] == "sold to "+buyer+" in order "+order {
			seats = append(seats, row[0])
		}
	}
	return seats
}

func inAllRows(claim ...any) []any {
	for _, row := range []string{"A", "B", "C"} {
		claim = append(claim, "SPAN", "gala/"+row+"/", "01", "10")
	}
	return claim
}

func hold(seat, buyer string) string {
	held := "held by " + buyer
	before := text(once("SET", seat, held, "NX", "EX", holdSeconds, "GET"))
	return either(before == "" || before == held, held, "too late: "+before)
}

func extend(seat, buyer string) string {
	held := "held by " + buyer
	return either(must(once("SET", seat, held, "IFEQ", held, "EX", holdSeconds)) != nil, "extended", notHeld)
}

func release(seat, buyer string) string {
	return either(must(redis.Bool(once("DELIFEQ", seat, "held by "+buyer))), "released", notHeld)
}

func buy(seat, buyer string) string {
	held, sold := "held by "+buyer, "sold to "+buyer
	outcome, _ := steps("RT.ATOMIC", "EXPECT", seat, held, "PUT", seat, sold,
		"ADD", "bought/gala/"+buyer, 1, "MAX", seatsForEachBuyer)
	if outcome == "done" {
		return "sold"
	}
	// If several steps fail, any of them may be named. So the seat tells what happened.
	found := text(do("GET", seat))
	return either(found == sold, "sold", either(found == held, overLimit, notHeld))
}

func sell(buyer, order string) string {
	record := "order/gala/" + order
	claim := inAllRows("RT.CLAIM", seatsInAnOrder, "sold to "+buyer+" in order "+order)
	outcome, details := steps(append(claim, "WITH",
		"ADD", "bought/gala/"+buyer, seatsInAnOrder, "MAX", seatsForEachBuyer, "INSERT", record, buyer)...)
	switch {
	case outcome == "done":
		return "sold " + strings.Join(must(redis.Strings(details[0], nil)), " ")
	case text(do("GET", record)) == buyer:
		// An earlier request made this order, and its answer was lost.
		return "sold " + strings.Join(seatsOf(buyer, order), " ")
	case outcome == "sold-out":
		return "sold out"
	}
	return either(details[0] == int64(1), overLimit, "that order is somebody else's")
}

func refund(buyer, order string) string {
	record, seats := "order/gala/"+order, seatsOf(buyer, order)
	atomic := []any{"RT.ATOMIC", "EXPECT", record, buyer, "PUT", record, "refunded",
		"ADD", "bought/gala/" + buyer, -len(seats)}
	for _, seat := range seats {
		atomic = append(atomic, "DELETE", seat)
	}
	outcome, _ := steps(atomic...)
	return either(outcome == "done", "refunded", "no such order")
}

// The buyer's slots end with the holds, so the limit frees itself.
func cart(buyer, seconds string) string {
	outcome, details := steps(append(inAllRows("RT.CLAIM", seatsInACart, "held by "+buyer, "EX", seconds), "WITH",
		"INSERT-ANY", "cart/gala/"+buyer+"/", 1, seatsInCarts, seatsInACart, "", "EX", seconds)...)
	if outcome == "done" {
		return "held " + strings.Join(must(redis.Strings(details[0], nil)), " ")
	}
	return either(outcome == "sold-out", "sold out", overLimit)
}

func main() {
	if os.Args[2] == "taken" {
		for _, row := range takenSeats() {
			fmt.Printf("%s: %s\n", row[0], row[1])
		}
		return
	}
	actions := map[string]func(string, string) string{
		"hold": hold, "extend": extend, "release": release, "buy": buy, "sell": sell, "refund": refund, "cart": cart}
	fmt.Println(actions[os.Args[2]](os.Args[3], os.Args[4]))
}
