# A fault run counted one scan too many

**Found by** `FaultRunTest`, in a CI run beside four testers, at a load of 114.

**How it showed.** A late archive file was written as a restarted leader came back beside dead followers. The next `verify` had two more scans, where the checker allows one. No verdict was wrong.

**Cause.** Unknown. It may be a scan that was made twice, or one that the checker does not count.

**Fix.** Open. The test is unchanged.

**Cost.** None.

**Test.** `FaultRunTest`, which has shown it once.
