# The cache deleted any file named `probe` in its data directory

An independent tester of the operator's tools read this in the code. The manual says that other files there are never deleted.
The cache tried the directory at its start by writing and deleting a file of that name. It now uses a file with no name, at no cost.
`trying_the_data_directory_touches_none_of_the_operators_files` holds that. It was not run against the old code, which deleted the file unconditionally.
