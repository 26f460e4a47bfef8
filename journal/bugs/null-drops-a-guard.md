# A null in JSON switched off a bound, a check or an expiry

**Found by** a tester of the clients, for the delta of an add on expiry, and a reviewer, for the bounds and the revision.

**How it showed.** Over HTTP, `"min": null` took a lane from 1 to -4, and a part's `"revision": null` let a stale write commit. A hold with `"onExpiry": [{"delta": null}]` lapsed and gave nothing back.
JavaScript writes NaN as null, so a number that failed to parse was enough. `ttl`, `atomic`, `checks` and `fingerprint` went the same way, and `submit --file` has the same reader.

**The cause.** Protobuf's JSON mapping takes a null for an absent field. [An earlier fix](trace-misread.md) made an exception of one field, by name.

**The fix.** The list is turned round. A null is a 400 with the field's path, except as a `pageToken` or a `note`, which guard nothing. A new field refuses it without anyone thinking of that.
Refusing it only for numbers and durations was considered, and would have left `atomic`, `checks`, `onExpiry` and a scan's `prefix`.

**Cost.** A program whose JSON library writes unset fields as null must tell it to leave them out.

**Test.** `JsonTest.aNullSwitchesNothingOffInAnyFieldOfAnyRequest` walks the descriptors of every route. It failed before.
