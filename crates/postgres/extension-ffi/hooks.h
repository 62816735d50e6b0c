/* The headers whose structures `build.rs` translates. */
#include "postgres.h"

#include "access/commit_hooks.h"
#include "access/nbtree.h"
#include "access/reader_hooks.h"
#include "access/surgery_hooks.h"
#include "access/temp_table_hooks.h"
#include "libpq/libpq.h"
#include "storage/external_storage.h"
#include "replication/slot_hooks.h"
#include "utils/timeout.h"
