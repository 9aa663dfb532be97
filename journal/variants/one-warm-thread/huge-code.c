// Puts a program's code and constants into huge pages. See journal/one-warm-thread.md.
//
//   gcc -O1 -shared -fPIC huge-code.c -o huge-code.so && LD_PRELOAD=$PWD/huge-code.so hexad cluster up …
//
// Each process gets its own copy. With FROM_FILE=1 they share the file's pages, if it was linked with
// `-z max-page-size=0x200000` and is not yet cached.
#define _GNU_SOURCE
#include <link.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#define HUGE_BYTES (2UL << 20)
#define DOWN(address) ((size_t)(address) & ~(HUGE_BYTES - 1))
#define UP(address) DOWN((size_t)(address) + HUGE_BYTES - 1)

static int remap(struct dl_phdr_info *program, size_t size, void *unused) {
    for (int index = 0; index < program->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &program->dlpi_phdr[index];
        size_t base = program->dlpi_addr + segment->p_vaddr;
        char *start = (char *)UP(base), *end = (char *)DOWN(base + segment->p_memsz);
        if (segment->p_type != PT_LOAD || segment->p_flags & PF_W || end <= start) continue;
        size_t bytes = end - start;
        if (getenv("FROM_FILE")) {
            madvise(start, bytes, MADV_HUGEPAGE);
            for (volatile char *page = start; page < end; page += HUGE_BYTES) (void)*page;
            continue;
        }
        char *copy = (char *)UP(mmap(0, bytes + HUGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        madvise(copy, bytes, MADV_HUGEPAGE);
        memcpy(copy, start, bytes);
        mprotect(copy, bytes, segment->p_flags & PF_X ? PROT_READ | PROT_EXEC : PROT_READ);
        mremap(copy, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, start);
    }
    return 1;
}

__attribute__((constructor)) static void at_start(void) {
    prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
    dl_iterate_phdr(remap, 0);
}
