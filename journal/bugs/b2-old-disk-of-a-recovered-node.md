# B2: an old disk of a recovered zone acknowledged writes that were then lost

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A zone was recovered alone and its disk imaged. After the other zones had rejoined, its node came back on the image behind a cut, and acknowledged five writes that the cluster never had.

**Cause.** The image names one voter in one zone, which was taken for a cluster that wants a single copy.

**Fix.** That of [B12](b12-recovered-zone-acknowledges-alone.md): the image has the note that keeps it from taking writes. Two things are beyond any fix, since the image is exactly what a recovered zone
that is still alone looks like. It answers reads from its old data while it reaches nobody. And if the recovery was made with `--single-copy`, it takes writes; that flag's help says so.

**Cost.** As for B12.

**Test.** replicas: `an_old_copy_of_a_recovered_zone_that_went_on_alone_is_not_mixed_with_the_others` keeps its four cases, now with `--single-copy`. It has two more without the flag, in which the image must refuse every write
and the others keep all ten. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** The ways to write that are listed under [B12](b12-recovered-zone-acknowledges-alone.md) were all refused by a recovered node that was alone, which is what such an image is. No image of its own was tried.
