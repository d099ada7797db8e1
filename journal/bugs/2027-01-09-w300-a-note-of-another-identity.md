# W300. A log proved that nothing was lost, beside the note of a later group of the same name

**Found by** durable seed 110010203, which failed `origin`.

**How it showed.** A group of one was called gone, and forced from nothing onto another server. That one sold, and then lost its log but kept its note. The first came back, and the next epoch began from its log and said that nothing was lost.

**Cause.** The proof by two disks looked for a note of another identity only on its own roster. The record of the order did not help: a member that sees a later note asks nobody for consent, and a founder takes every noted epoch as judged by the rules.

**Fix.** Such a note at any participant rules out the proof, unless a log knows its epoch to be an earlier one, or it comes with the file of a server that was called gone. No clock is compared.

**Test.** `a_log_proves_nothing_beside_an_outsiders_note_of_another_identity`.

**Cost.** A server off the roster that still has the note of an earlier group of this name, which the present group never heard of, makes a recovery by two disks report a possible loss if it takes part.
