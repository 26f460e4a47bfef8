# A backup to a URL stayed on the local disk

`backup --to s3://bucket/prod` wrote to `./s3:/bucket/prod`, said "Backed up and verified", and exited with 0. A user found it. Java takes any such text for a relative path.

A check in `backup` alone would have left `export`, `node --data` and the others. So `LocalPath` replaces the command line's converter for every `Path`, which also reads the defaults that a node takes from its environment. `LANDFALL_CA` and `LANDFALL_TOKEN_FILE` go through it by hand.

It refuses `scheme:/` with one slash too, since scripts that normalize a path make that of a URL. `file://` is refused like any other, and not translated. The message leaves out all but the scheme, which keeps passwords out of logs.
A tester noticed that `user@host:/folder` and `192.0.2.1:/export` still passed, so any first name that ends in a colon is now refused. `remote:bucket` passes, since it cannot be told from `backup-15:04`.
`LocalPathTest` walks every command's options, so a new one is covered.
