# D12: Later frames of compressed files took `hexad load` over its `--memory`

Status: fixed

Only the window of a file's first frame was reserved, so several threads could each open a large later one.

The window of every zstd frame and every xz block is now reserved before it is allocated, also after a skippable frame. A reader whose window outgrows its share waits for its turn in the middle of the file.
Frames in the formats from before zstd 1.0 are refused, since their windows cannot be limited. It costs only that waiting.

Test: `the_window_of_every_frame_is_reserved_before_its_text_comes` in `documents`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** By reading only: skippable frames, single-segment frames and later xz blocks all pass through the reservation. No fault was found.
