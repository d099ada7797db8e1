# A URL with decode_responses never joined

**How it showed.** It was a lead on the list of open bugs. With `?decode_responses=True`, every call got `Unavailable`.

**Cause.** Events came as text, and matched none of the client's bytes.

**Fix.** The client overrides that setting.

**Test.** `test_a_url_may_ask_for_decoded_responses`.

**Cost.** None.
