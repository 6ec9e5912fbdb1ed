# A long JSON value was read as the empty text

**Found by** a tester (a model).

**How it showed.** A MySQL value whose text exceeded `max_allowed_packet` equalled an archive that had lost it.

**Cause.** The empty text stood in for a failed cast, on the guess that no archive would hold it.

**Fix.** Such a value is refused. Every refusal of a value now names its row's key.

**Cost.** None.

**Test.** `MysqlTest#jsonThatIsTooLongToSendIsRefusedWithItsKey`
