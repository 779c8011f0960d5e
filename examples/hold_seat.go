// Fifty buyers race for one seat, from Go, through roamtree's C interface. See docs/c.md.
//
//	go run hold_seat.go HOST:PORT
package main

// #cgo pkg-config: roamtree
// #include <stdlib.h>
// #include <roamtree/c.h>
//
// static roamtree_bytes bytes_of(_GoString_ text) {
//   return (roamtree_bytes){_GoStringPtr(text), _GoStringLen(text)};
// }
//
// // The library copies its arguments, so Go's own strings can be passed.
// static roamtree_result* insert(roamtree_client* client, _GoString_ key, _GoString_ value,
//                                int64_t ttl_ms) {
//   const roamtree_write_options options = {sizeof options, .ttl_ms = ttl_ms};
//   return roamtree_insert(client, bytes_of(key), bytes_of(value), &options);
// }
import "C"

import (
	"errors"
	"fmt"
	"log"
	"os"
	"time"
	"unsafe"
)

func open(cluster string) (*C.roamtree_client, error) {
	options := C.roamtree_client_options{size: C.sizeof_roamtree_client_options, cluster: C.CString(cluster)}
	defer C.free(unsafe.Pointer(options.cluster))
	var problem *C.char
	if client := C.roamtree_open(&options, &problem); client != nil {
		return client, nil
	}
	return nil, errors.New(C.GoString(problem))
}

// hold returns who holds the seat afterwards. A blocking call occupies a thread, so for thousands
// at once, use the asynchronous calls and let one goroutine take their results from a queue.
func hold(client *C.roamtree_client, seat, buyer string, ttl time.Duration) (string, error) {
	result := C.insert(client, seat, buyer, C.int64_t(ttl.Milliseconds()))
	defer C.roamtree_result_free(result)
	switch result.outcome {
	case C.ROAMTREE_DONE:
		return buyer, nil
	case C.ROAMTREE_NO:
		return C.GoStringN(result.value.data, C.int(result.value.size)), nil
	}
	return "", errors.New(C.GoString(result.message))
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("Usage: hold_seat HOST:PORT")
	}
	client, err := open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	defer C.roamtree_close(client)

	const buyers = 50
	type answer struct{ buyer, holder string }
	answers := make(chan answer)
	for number := 0; number < buyers; number++ {
		go func(buyer string) {
			holder, err := hold(client, "event8/row1/seat1", buyer, 10*time.Minute)
			if err != nil {
				log.Fatal(err)
			}
			answers <- answer{buyer, holder}
		}(fmt.Sprint("buyer ", number))
	}

	winners, winner, named := 0, "", map[string]int{}
	for number := 0; number < buyers; number++ {
		if got := <-answers; got.holder == got.buyer {
			winners, winner = winners+1, got.buyer
		} else {
			named[got.holder]++
		}
	}
	fmt.Printf("Of %d buyers, %d won and %d were told who did.\n", buyers, winners, named[winner])
}
