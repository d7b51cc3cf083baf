# Transaction ids of 64 bits broke both connectors

**Found by.** A model-run tester of this round, before the fixes.

**How it showed.** With 19 digits over ISO 8583, refunds and voids were never sent. With 2^63 or more over JSON, approvals stayed pending.

**Cause.** Field 62 had 18 digits, and both codecs and the ledger export were signed.

**Fix.** 20 digits, and unsigned parsing and printing.

**Test.** `carriesATransactionIdOf64Bits` in `IsoCodecTest` and `JsonCodecTest`. Both fail without the fix.

**On real processes.** The tester's script passes.

**Cost.** A negative or quoted id in JSON is a malformed response.
