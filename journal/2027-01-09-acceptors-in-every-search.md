# Acceptors in every search

`forming` and `reconfiguration` had recovery by members that accepted a successor only under `ACCEPTORS=1`, so most searches checked an older protocol. The switch is gone.

**Four searches that should hold then found a false "nothing lost".** A lone founder admits a joiner, loses its note of that, and recovers without the joiner, who stays a witness. The code rules that out: a vote names the successor's newcomers (`Place::newcomers`), and the founder waits for them. The model lacked that rule, and now has it as `votes_name`. It counts a vote only if half of the view is asked, since a minority need not have voted.

**Six searches that should fail then held**, since the new rule also covers their smallest cases. Each now has a size, or `AUTO_INIT`, at which it fails. Without `acceptor_has_one_founder`, the property that fails is now `founder_keeps_state`.

**A model reviewer found the rule slightly stronger than the code.** The code forgets a vote when a learner hears of another view, and the model counts a former acceptor that has rejoined. With both taken out, two searches still held, and a third was not finished. That is not yet in the model.

**Runs.** The quick set passes. Of the full set, all of `forming` but one search ran, and most of `reconfiguration`. [The results](../spec/README.md#results) mark those that did not. The other models have not changed, and most of their long searches were not run again.
