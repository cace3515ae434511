# Two operators both passed the check of a maintenance

**Found by** the fleet tester (a model).

**Symptom.** `maintenance begin` of two groups at once printed "Safe to stop" twice. With both stopped no file was readable. Two drains of a zone's last two groups had the same race.

**Cause.** The check ran in the client, before an unconditional mark.

**Fix.** Both commands mark and then read the map again. If another group's state has changed they check again, and undo their mark on a failure. The later mark always sees the earlier one. The verdict is printed last. A conditional mutation was rejected, because it would not work before the upgrade has ended.

**Cost.** One more inspection of all servers. Two concurrent commands can both be refused. A command that is killed before its undo leaves a mark, which only makes later checks stricter.

**Test.** `TestConcurrentChangesOfGroupsDoNotBothPass`
