# Expiring puts were refused for a false reason

A tester of limits found it: 4,000 puts with eight adds on expiry each were refused as having over 10,000 keys.

They pass the documented 100,000 fields of a request, which bound what decoding it takes. The message assumed that only too many keys can do that, and so did the manual. Both now name the limit on fields.
Such a transaction is still refused. The test is `FieldLimitTest`.
