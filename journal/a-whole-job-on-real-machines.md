# A whole job on real machines

## The question

On one computer, `scripts/scale-run --faults --release` took 22 million rows in four shards through a fail-over, a repair, certificates and releases. That left one question:
**with 150 shards and hundreds of thousands of files, in which steps do the workers' machines stand idle?** One computer cannot say. Its cores serve the stores, the control nodes and the workers at once, and
5 billion rows leave 50 GB of scratch, which its disk does not hold.

The smallest cluster that can lose a tenth of its workers has ten. Five more machines hold the work store, and three of those the control nodes.
