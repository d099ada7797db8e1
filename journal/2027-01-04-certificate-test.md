# The certificate test raced with the server that it posed as

**The problem.** `only_a_servers_own_certificate_lets_a_caller_speak_as_it` failed on a busy machine: 3 runs of 36, with twelve at a time on two cores.
Each failure was in its last step, where a caller with `c`'s own certificate claims to be a restarted `c`, and the test waits for a new view.

**The cause.** The logs show that both servers believed the claim and closed their links to the real `c`. The real `c` then dialled again at once and took its
place back. An eviction needs a majority to think that it has crashed at the same moment, so it came only if the two claims overlapped. The servers were
right to keep a member that was alive, and the test was wrong.

**What else that showed.** The bad certificates were tried on one server at a time, so they could never have caused an eviction. With the check that a hello
names the certificate's server taken out, the test passed 6 runs of 6.

**The options.** Repeating the last claim until it wins the race would have cured the failures and left the first half blind. Instead the real `c` is now cut off
during each claim, with an eviction timeout too long to matter. A caller that is believed then stays believed, and is not hung up on. The new test passed 300 runs
of 300 under the same load, and failed 6 of 6 with that check taken out.

**Later.** The wire version went to 2, and this test went on sending 1, so every claim was refused for its version and the test could not fail. An independent review found that. It now uses the current version, and demands that
the rightful claims stay connected.

The tests of the operator's commands also failed once on a busy machine, with `EINTR` in a stock Redis client. They now start servers from an idle thread, as the cache's tests do (d0cd38a).
