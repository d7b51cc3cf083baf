# One acquirer's response decided another acquirer's payment

**Found by.** A model's reading of `PaymentClient`.

**How it showed.** On real processes, a proxy kept sales from reaching `b`, and another put their references into approvals of `c`. All 12 such sales succeeded, although `b` never got them.
For a decided payment, such a response queued the void of `c`'s transaction id at `b`. It takes an acquirer that returns a wrong reference.

**Cause.** A response without a matching call is a late result for the reference that it names. Its report did not say which acquirer had sent it.

**Fix.** `RecordOutcome` names the sender of a late result. The leader acknowledges and ignores it, before any proposal, if the operation went to another acquirer.

**Test.** `AuthorizationTest.lateResultOfAnotherAcquirerDecidesAndVoidsNothing` fails without the fix.

**On real processes.** In the same script, 0 of 13 such sales succeeded.

**Cost.** One optional field, and one more read for each late result. A gateway or leader of 0.2.0 behaves as before.
A wrong reference that names another operation at the same acquirer is still believed.
