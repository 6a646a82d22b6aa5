/* A program and, with LIBRARY, an MPI library of version VERSION.1 whose ABI is unknown. */
#include <string.h>

#ifdef LIBRARY
int MPI_Init(int *argument_count, char ***arguments) { return 0; }

int PMPI_Get_version(int *version, int *subversion) { return *version = VERSION, *subversion = 1, 0; }

int PMPI_Get_library_version(char *text, int *length) { return *length = strlen(strcpy(text, "Foreign MPI 7")), 0; }
#else
int MPI_Init(int *argument_count, char ***arguments);

int main(void) { return MPI_Init(NULL, NULL); }
#endif
