/* A name service module that resolves "host-ADDRESS" to that IPv4 address. */
#include <arpa/inet.h>
#include <netdb.h>
#include <nss.h>
#include <string.h>

enum nss_status _nss_literal_gethostbyname4_r(const char *name, struct gaih_addrtuple **result, char *buffer, size_t length,
                                              int *error, int *host_error, int32_t *time_to_live) {
    struct gaih_addrtuple *entry = (struct gaih_addrtuple *)buffer;
    *entry = (struct gaih_addrtuple){.family = AF_INET};
    if (strncmp(name, "host-", 5) != 0 || inet_pton(AF_INET, name + 5, entry->addr) != 1)
        return *host_error = HOST_NOT_FOUND, NSS_STATUS_NOTFOUND;
    return *result = entry, NSS_STATUS_SUCCESS;
}

/* A second module, whose server is down. It needs no server to reject a name of another form. */
enum nss_status _nss_offline_gethostbyname4_r(const char *name, struct gaih_addrtuple **result, char *buffer, size_t length,
                                              int *error, int *host_error, int32_t *time_to_live) {
    return *host_error = HOST_NOT_FOUND, strncmp(name, "host-", 5) == 0 ? NSS_STATUS_UNAVAIL : NSS_STATUS_NOTFOUND;
}
