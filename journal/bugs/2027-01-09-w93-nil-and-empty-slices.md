# A Go slice changed between nil and empty

**How it showed.** A model tester found it. A nil `json.RawMessage` came back as `null`, and an empty slice with `omitempty` as nil.

**Cause.** The check ignored nil, and the bytes of a type with its own JSON.

**Fix.** It covers both, and they are [patches](../2027-01-09-snapshot-patches.md).

**Test.** `tests/bugs/clients/go-nil-raw-message-changes-in-a-snapshot` and `go-empty-slice-with-omitempty-becomes-nil`.

**Cost.** A patch for each.
