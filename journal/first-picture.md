# A picture at once

Half of all joins waited for the next keyframe. An edge now names the newest keyframe that is at most 0.7 of the deadline old.
