# A repeated request became a second act

**Found by** a tester of erasures (a model).

**How it showed.** An `erase --gone` was delivered again under its key after 31 further erasures, and accepted a later loss. A `withdraw` was
delivered again after `forget`, and ended a newer check.

**Cause.** A repeat was recognised only by its act, which shelving and `forget` take out of the ledger.

**Fix.** The ledger keeps the id of every act. A repeat gets its first answer, from the evidence if the act is shelved, and is refused as
`already-answered` if the act is gone.

**Cost.** Each `erase` reads its job's volumes of shelved acts, since 0.7.0 kept no ids of those. Daily erasures add about 23 a year. A withdrawal
that 0.7.0 has already forgotten cannot be recognised.

**Test.** `RepeatedActTest.aKeyFindsItsActAfterThatHasBeenShelved`, `aKeyOutlivesItsJob` and `aKeyThatGotAnOpenErasureOpensNoneAfterItsWithdrawal`.
