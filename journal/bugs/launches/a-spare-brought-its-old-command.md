# A spare brought its old command into the next launch

**Found by** a tester of launches, once, under random faults. One launch ran two commands, with no warning.

**Cause.** A spare outlives a failed launch, and commands were never compared.

**Fix.** They cannot be compared whole, since each machine may have its own rank in them. So a spare remembers its head's command, and exits if the next head's differs in a word that the two had in common. If its own line has another number of words than its head's, nothing is compared.

**Tests.** `test_a_spare_does_not_bring_its_old_command_into_the_next_launch`.
