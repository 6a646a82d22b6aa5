/* Linked with --wrap=rename. While the file `hold-SITE` exists, that site stops between writing and completing a checkpoint. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int __real_rename(const char *old_path, const char *new_path);

int __wrap_rename(const char *old_path, const char *new_path) {
    char hold_path[128];
    snprintf(hold_path, sizeof hold_path, "hold-%s", getenv("FARLINK_SITE"));
    if (access(hold_path, F_OK) != 0) return __real_rename(old_path, new_path);
    printf("holding %s\n", new_path);
    for (;;) pause();
}
