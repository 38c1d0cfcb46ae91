# A login program's output was quoted, and a change file was read whole

Leads of a tester of security.

- **`credential_process`.** Amazon's library puts the program's standard error into its error, and `set -x` prints secrets there. The line now has only the exit status. The cost is that "log in first" is not shown either.
  `test_no_error_quotes_a_secret_of_a_failing_credential_process`.
- **A change file** is read up to 128 MiB, and a longer one counts as damaged. `test_a_huge_change_file_is_not_read_whole`.
- **The flags that a lying head names** were thought to reach an error unfiltered. They do not: they appear only once they have given the manifest of the job that it names, with control characters escaped and as one word of a shell.
  `test_the_flags_that_a_head_names_steer_no_terminal_and_no_shell` passed with no change.
