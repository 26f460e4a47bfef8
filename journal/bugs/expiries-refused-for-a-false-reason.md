# Expiring puts were refused for a false reason

A tester of limits found it: 4,000 puts with eight adds on expiry each were refused as having over 10,000 keys.

They passed the documented 100,000 fields of a request, which bound what decoding it takes. The message assumed that only too many keys can do that, and so did the manual. Both now name the limit on fields.

That left a transaction refused which kept every other limit. So a request may now have 210,000 fields: 5,000 expiring puts with eight adds each have 200,000 at most.
The cost is that the largest request is charged 20 MB for its fields, where it was 10 MB. The test is `FieldLimitTest`.
