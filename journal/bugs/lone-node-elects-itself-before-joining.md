# A new cluster of one control node asks for a recovery

**Found by** a CI run beside four testers, at a load of 114.

**How it showed.** `ReplicatedLogTest.refusesAFolderInUseOrOfAnotherCluster` waited a minute for its first write. The node said that a majority of the disks were empty.

**Cause.** By reading, since it showed once: a lone node wins an election without a vote request, which the fence cannot stop, and logs an entry. If the first reading of the marks takes longer than that, the node has entries but has not joined, which looks like a wiped majority. Waiting for the marks is new in 0.6.0, and widened the window.

**Fix.** The log of a lone node that has not joined counts as empty. The marks are held against that, so a wiped node that has elected itself in several terms still waits.

**Wrong turns.** Dropping the rule of empty disks for one node would have let its own later terms outrank the marks.

**Cost.** None.

**Test.** `AdmissionTest.aLoneNodeThatElectedItselfOnAnEmptyDiskHasNoPast`. `LateAdmissionTest` forces the race on a real node. A node without a floor no longer elects itself at all, so the rule now serves disks that earlier releases left.
