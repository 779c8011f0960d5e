// Holds the reads of a key against the call that settled it, after a write to it was given up (quitter.py).
package main

// No read that began after the call was answered may find another value than the call left.
func checkSettled(c *call, k *key) {
	promise, falsehood, value := "G60", "revived", c.value
	if c.isByGateway() {
		promise, falsehood = "W12", "revived-at-gateway"
	}
	if c.op == "put" {
		value = c.id
	}
	givenUp := k.writes[0]
	count["keys settled for "+promise]++
	if value == absent {
		count["given-up writes that came to nothing, at least"]++
	}
	// The search allows this, since an unknown write may come at any time.
	if doctored(falsehood, value == absent) {
		k.gaps = nil
		k.observe(givenUp.id, span{never - 2, never - 1, c.by})
	}
	for other, ends := range k.seen {
		if other != value && ends[1].sent > c.answered {
			wrong(promise, "a write that was given up took effect later", c.answered, k.name, other, *c)
		}
	}
}
