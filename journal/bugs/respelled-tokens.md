# One token could fill the cache of verified tokens

**How it showed.** By reading. A token with 5,000 junk characters after its signature was accepted, and each such text was remembered before its revocation was checked. So one token, even a revoked one, could hold about 80 MB.

**The cause.** The JWT library skips whatever is not base64 in a signature.

**The fix.** `TokenVerifier` accepts only the text that encoding the token again would give. An ECDSA signature has two valid forms, so a token has at most two entries. Revoked tokens are still remembered, since checking a signature takes a millisecond.

**The test.** `AuthorityTest.aTokenCannotBeRespelledToFillANodesMemory`.

**The cost.** A token with padding added is now refused.

**A second reading.** By reading: the cache is keyed by the checked text, without the header's spaces, and the signature covers the spelling of the rest. Nothing was found.
