# A declared move left the highest epoch, or another line's drops, behind

**Found by** a tester, and the last case by a reader of the code. 0.5.0 had all three, with no flag.

| how it showed | cause | fix |
|---|---|---|
| The files were copied while the job ran. On new machines, an addition changed epochs that were trained on | The move did not look at the note of the highest epoch | The master raises the new note to the former one. If it cannot write there, it warns |
| New machines with a grown corpus, no `--readers` or a new name trained on dropped samples | The move looked only for changes of the very job that the line gave. The refusals of other lines were made only at the new place | With no record, a line is refused if the former place has changes under its name or settings, and neither place knows its job |
| A former place whose side files hung counted as gone after 30 s, with its takedowns | Its manifest was asked only after they had failed | It is asked first |

**Tests.** `test_a_move_takes_the_highest_epoch_along`, `test_a_move_does_not_get_round_the_refusal_of_another_line` and `test_a_former_place_whose_side_files_hang_is_not_gone` in `tests/test_moves.py`.
