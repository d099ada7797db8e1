# A changed default made a saved state unreadable

**How it showed.** A model tester found it. A frozen record was in a dict and a set, and the next program gave a field a default.

**Cause.** The cure for W94 names a set's member by its fields, and the name had changed.

**Fix.** A patch that only joins frozen copies may go unmatched.

**Test.** `tests/bugs/clients/python-a-changed-default-makes-the-saved-state-unreadable`, in its three ways.

**Cost.** The set's copy is then equal, but another object. Any other patch on such a member still refused the snapshot, until [members were matched by their common fields](2027-01-09-a-changed-default-misnamed-a-sets-members.md).
