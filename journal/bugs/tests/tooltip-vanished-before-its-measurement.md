# The test of the narrow page found no tooltip

**Found by** the full test run. `test_narrow_page_clips_nothing` failed once, because the tooltip was hidden after its last click.

**Cause.** A click on a narrow page scrolls to the wedge's history, and a pointer that leaves the map hides the tooltip. The test measured it in a later step. That this run was such a case is inferred.

**Fix.** The test moves the pointer and measures the tooltip in one script, before each click. It now requires a tooltip for all three wedges, and not only for the last.

**Tests.** The same test.
