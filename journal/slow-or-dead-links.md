# A slow link is not a dead one

**Problem.** Two timers could not tell a slow link from a dead one, so each waited longer every time.

- A follower reloaded itself after 30 s without an applied entry, then after 60 s, and so on. Each reload dropped the snapshot that was arriving. At 11 Mbit/s, 0.6.0 was sent 202 MiB for a ledger of 98, and took 182 s.
- A leader redialled a silent follower after four times the last wait. When a firewall forgot its connections four times, the follower was out for 19, 34 and 94 s, and then for over 150 s.

Both lacked the same fact, which is whether bytes still arrive. Ratis reports only whole messages, and one of those can be 16 MiB.

## Options

| Option | Verdict |
|---|---|
| Cap the leader's wait | Any cap under 30 s cuts off the largest entry on a slow link for ever. Not built. |
| Watch the size of Ratis's temporary snapshot file | It helps only snapshots, and depends on Ratis's folder layout. Not built. |
| Count bytes with gRPC's stream tracer | Chosen. It is a public interface, and sees parts of a message. |

`InboundBytes` counts on the receiving node. The follower's timer starts anew whenever a snapshot gets further than any earlier attempt did. A transfer that keeps restarting is therefore still cut off.
The total travels in the state that peers already ask of each other, on a connection of its own. If it stands still for 10 s, the leader redials whatever its wait has grown to.
The growing wait stays for a link that delivers requests and loses the answers.

## Result

The two reproductions that showed these faults now hold, once each, with the machine at a load of about 15. Each allows a node 120 s to come back.
