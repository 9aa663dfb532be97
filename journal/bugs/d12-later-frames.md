# D12: Later frames of compressed files took `hexad load` over its `--memory`

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Only the window of a file's first frame was reserved, so several threads could each open a large later one.

The window of every zstd frame and every xz block is now reserved before it is allocated, also after a skippable frame. A reader whose window outgrows its share waits for its turn in the middle of the file.
Frames in the formats from before zstd 1.0 are refused, since their windows cannot be limited. It costs only that waiting.

Test: `the_window_of_every_frame_is_reserved_before_its_text_comes` in `documents`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** By reading only: skippable frames, single-segment frames and later xz blocks all pass through the reservation. No fault was found.

Running it found one. A single window could have all of `--memory`, and the chunks of data came on top: a window of 256 MiB and 1,500,000 triples took 411 MiB with `--memory 320MiB`, and so did
five other mixtures of zstd or xz exceed theirs. The loader now counts each window as text fills it, and fails once that does not fit beside the chunks (`a_window_is_refused_once_it_has_filled_more_than_the_memory_has_left`
in `published_data`, which fails without that). All six now stay within their memory and exit with 1. The script's files still load, and so does a short stream that only declares a large window. The cost is that a long file from
`zstd --long=30` or `31` may need more than the default `--memory`.
