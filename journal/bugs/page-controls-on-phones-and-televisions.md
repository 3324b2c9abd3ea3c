# Five faults of the page's controls.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on 0.4.0. On a phone held sideways the invisible toolbar took taps. With `?embed` the Right arrow moved left. Enter on
Live moved the focus to Pause. Full screen had no match menu. The menus kept the previous match's captions and languages.

**Cause.** Opacity does not stop a tap. The embedded toolbar is reversed. A disabled button loses the focus. The match menu is in the header. A text
track cannot be removed.

**Fix.** Invisible controls ignore a finger until 0.3 s after they appear, since the same tap would otherwise show and click them. The arrows follow
the toolbar's direction. Live is only `aria-disabled` while a remote control has focused it. In full screen the match menu moves to the toolbar. A
caption track returns to the menu with its next caption.

**Test.** Four tests in `test_remote_control.py`.
