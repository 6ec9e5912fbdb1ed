# Connections that a firewall had forgotten stopped a majority

**Found by** the tester of the core (a model), first under load.

**How it showed.** A firewall forgot the leader's two log connections to one follower, and new connections worked. That follower knew no leader for over two minutes. When the other
follower crashed, the two that ran gave no answer for 90 s. Likewise, when only the followers' idle connections to each other were forgotten, all nodes looked healthy, and the
leader's crash brought 115 s of silence.

**Cause.** Ratis keeps a connection whose calls merely time out. A node replaced those connections only when its own requests for the peer's state failed too, and these travel
on a third connection, which is never idle.

**Fix.** A node also replaces them while the peer tells its state, if that peer is a follower that has been silent for 10 s, or if it could vote and no leader is known. It waits 5 s
and eight round trips first, and four times as long each further time, until that follower has had ten minutes without trouble, or a leader has been known for 5 s.

**A failed attempt.** At first the waits only doubled, up to 40 s, and began anew after any answer. The tester of the cluster's fixes (a model) then showed that an empty follower behind a link of
6 Mbit/s never caught up: a large batch silenced it for 48 s, and each new connection lost that batch and brought one answer. The next form kept the grown waits for votes for ten minutes too, and the tester of the last fixes (a model)
showed that a second such election then took 23 s.

**An option that lost.** Pings from the server's side would keep a firewall from forgetting an idle connection, but would not mend one that it has forgotten for another reason.

**Cost.** An election that lasts over 5 s loses the votes that are then on their way, and a very slow follower loses a batch two or three times. A follower that is cut off twice within ten minutes waits longer the second time.

**Test.** The three of `ForgottenConnectionsTest`, each of which waited a minute in vain without the fix. `RedialTimerTest` has the waits.
