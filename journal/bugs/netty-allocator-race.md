# Netty's allocator could let one buffer grow over another

- **Found by:** a tester of the libraries, who read Netty's later history. It was never seen here.
- **Cause:** a race in the adaptive allocator of 4.2.7, which commit `6b2b231201` mends in 4.2.22. Peers' connections use that allocator with heaps of 3 GiB or more. The API's connections and the Java client use the pooled one.
- **Fix:** Netty 4.2.22.
- **Cost:** Armeria 1.35 was built with 4.2.7, so this pairing rests on our own tests of the API, TLS and the peer network. Speed was not measured.
- **Test:** none here. Netty's own holds threads inside its allocator.

[The other libraries' later fixes](../later-library-fixes.md) have a page of their own.
