# F113: an update dropped the card option `capture_method=manual`

**Found by** a model-run tester, with the script `shops/manual-card-option-dropped`.

**Symptom.** A PaymentIntent had the card option `manual`. An update repeated the top-level `capture_method=automatic`, and the confirmation then captured the payment.
The card option `setup_future_usage=none` was lost in the same way, and an empty value removed neither a card option nor `capture_method`.

**Cause.** Each revision stored only the combination of the two parameters, and either parameter replaced it.

**Fix.** While a card option is set, `ObjectDetails.overridden_parameters` holds the top-level value. `OverridableParameter` changes each value only if the request names it.
The existing fields keep the effective value, so a gateway of 0.4.0 renders the same bytes, and copies the new field. Shards do not read it, so it needs no new format.

A redaction erases the field. Retaining it would make replicas of two releases store different bytes. A change of the top-level parameter of a redacted PaymentIntent
is therefore refused unless it names the card option too.

**Tests.** `PaymentParametersTest`.

**Cost.** About 5 bytes in a payment that has one of these card options.

**Limit.** A PaymentIntent that 0.4.0 created does not say which parameter set its value. That value counts as the top-level one, as it did.

**Rerun.** The script passes: the payment is `requires_capture`.
