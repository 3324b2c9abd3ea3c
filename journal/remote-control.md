# The page on a television's remote control

## Problem

With only the arrows and Enter, nothing on the page could be reached. With Chromium's spatial navigation, pause and full screen were
still out of reach, because they are in the video element's own controls. The focus was lost when a button hid itself, and the text
had 15 px on a screen of 1920x1080.

## Decisions

- The arrows move the focus in document order. The page has one row of controls, so spatial navigation would add nothing, and a
  television's browser may or may not have it.
- An arrow on a closed menu moves the focus and does not change the value. Otherwise passing the match menu would change the match.
  Enter opens the menu.
- The first arrow key selects the large size and shows Pause and Full screen. A user agent string would be a guess, and a mouse has
  the browser's own controls.
- Full screen takes the video's parent, so that the toolbar stays reachable.

**Wrong guess.** The first version restored the focus if the hidden element was `document.activeElement`. Chromium removes the focus
as soon as `hidden` is set, before any observer runs. The page now checks whether any control has the focus.

Tested in Chromium with WebDriver's keys. No real television was used.
