# One panic in `apply` ended every Go replica

**How it showed.** A model tester found it. The log ended them again at each start.

**Cause.** Nothing recovered from it.

**Fix.** A panic is a rejection, once the other members have said that they failed too.

**Test.** `TestAPanicIsARejectionAlsoWhenTheLogIsReplayed` crashed with the old client.

**Cost.** A round trip after a panic.
