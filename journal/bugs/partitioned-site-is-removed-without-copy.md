# If a site is removed while it is cut off from the next one, the export omits its uncopied files and exits with 0.

Status: open. Area: Fleet.

**Found by** a code review of [the record of complete copies](drain-succeeds-without-copy.md). It was not reproduced, and has no test.

**Cause.** The holder cannot tell a stopped site from one that it cannot reach, and counts the copy of a silent site as complete. It also has no record if it loses its disk after the removal.
`drain` does say that the copy is missing, and the export does name the site if a copied file was still open.

**Options.** Naming each silent site would fail the export after each removal of a dead one. `drain` could store the missing copy in the controls, which all servers hold. That was not built.
