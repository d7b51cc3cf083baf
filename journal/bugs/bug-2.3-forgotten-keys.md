# 2.3: rebuilt witnesses forgot the check values of the keys

**Found by:** A model-run review, by reading.

**How it showed:** A wrong `hmac.key` on most gateways would win, and the retry of an approved payment would get
`idempotency_error`.

**Cause:** Only the witnesses held the values.

**Fix:** From format 3, the leader of shard 0 stores the permanent values in the journal and reports them, and they
overrule the election. They are thus in every archive. `rebuild-witnesses --forget-keys` keeps the way to continue after
a key is lost. Data that no cluster of format 3 has served has no values yet. The related case of a removed acquirer is
unchanged.

**Test:** `StoredGatewayValuesTest`, `SettingsPolicyTest.prefersTheStoredKeyToTheMajoritys`.

**Rerun:** A new script rebuilt the witnesses with another key on both gateways. Both were refused, and were accepted
after a rebuild with `--forget-keys`. A restore was not run with a wrong key.

**Cost:** A new command of the system shard. Continuing with other keys now needs the option.
