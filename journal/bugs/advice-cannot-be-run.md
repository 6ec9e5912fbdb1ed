# Advised acts could not be run as printed

**Found by** a model that followed the manual as a newcomer.

**How it showed.** Refusals advised `withdraw`, `retire` or `erase --gone` without `--reason`, without the shards or without the job file, so following them ended with exit status 2.

**Cause.** Each message spelt its command by hand.

**Fix.** `ActAdvice` spells them with every argument. Words in capitals are the operator's to fill in, and the operator adds `--state` or `--server` as for any command.

**Cost.** The messages are longer.

**Test.** `AdvisedActs` gives the real parser each act in each refusal that a test of the control plane meets. It does not see advice in errors of a call, or advice of other commands.
