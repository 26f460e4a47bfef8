# Renewing the credentials file in place ended a following backup

- **Found by** a tester, with `fetch-credentials > ~/.aws/credentials`, which empties the file first.
- **Cause.** The file is read for each request, and one with no credentials was a final error.
- **Fix.** That failure is repeated like any other. Half a file, or an expired token, gets a refusal that [is repeated too](store-outage-ends-a-follower.md). A command that starts with no credentials still says so at once.
- **Test:** `S3BucketTest.aCredentialsFileThatIsBeingWrittenIsWaitedFor`.
