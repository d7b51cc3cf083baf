# Updating one field of an address or of `shipping` erases the others

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** A customer's update with `address[line2]=` left no address. `shipping[phone]=555` removed the shipping name and address, as did `shipping[carrier]=UPS` for an unpaid PaymentIntent. Each got 200.

**Cause.** `CustomerParameters.mergeCustomer` and `PaymentParameters.applyMerchantFields` replace the whole object.

**Suggested fix,** not tried. Merge the fields, as `CustomerParameters.mergeMethod` does.

**Test.** `MerchantApiDefectTest.keepsTheOtherFieldsOfAnAddressThatIsUpdated`, expected to fail.
