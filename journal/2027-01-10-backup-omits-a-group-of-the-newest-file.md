# W614: `backup` omitted a group of the newest file

Found by a model tester of the operator's tools, on 73ef9f96.

**How it showed.** A backup reached only servers that had missed a `create`. It exited with 0, without that group and its 100 sales.

**Cause.** The file was dropped once any copy had answered.

**Fix.** No command acts on a record that is behind the file. Short of a quorum, a backup of everything also fails if the file has a group that the copy lacks, which protects a file with no version. [The design](2027-01-10-one-way-to-learn-the-record.md) has the options.

**Cost.** While the directory is down, a file that still lists a removed group can stop a backup. The error says to take it out.

**Tests.** `backup-omits-a-group-of-the-newest-file`, and `a-stale-copy-overrules-a-file-edited-by-hand`.
