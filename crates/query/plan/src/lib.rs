//! The pushdown plan and the scan protocol.
//!
//! Every operator and function has exactly PostgreSQL's semantics, including result scale, NULL
//! handling and errors. A scan node that meets a value for which it cannot guarantee that refuses
//! the query, and the extension uses the row path.

mod address;
mod builders;
mod changes;
mod collection;
mod column_references;
mod error_mask;
mod expression;
mod function;
mod nesting;
mod operator;
mod origin;
mod postgres_function;
mod properties;
mod protocol;
mod row_error;
mod row_order;
mod status;
mod time_format;
mod window;

pub use changes::{CacheOutcome, ChangeSelection, TableEstimates};
pub use collection::{Collection, CollectionResult};
pub use error_mask::{
    MaskScope, MaskedPlan, RowConsumer, mask_errors, may_raise_unread_error, pass_on_error,
};
pub use expression::{
    ArithmeticOperator, ComparisonOperator, DataType, DateUnit, Expression, TimeZone,
};
pub use function::{
    IntervalTotalFunction, JsonbFunction, LetterCase, Locale, LocaleProvider,
    MISSING_VALUE_SQLSTATE, NumberFunction, OrderFunction, RecordShape, RowFunction,
    ScalarFunction, SortOrder, TextFunction, TimeFunction,
};
pub use operator::{
    Aggregate, AggregateFunction, FoldFunction, JoinKind, Plan, ScanColumn, SortKey, TableScan,
    ToastRelations, Unnest,
};
pub use origin::{DEFAULT_ROLE_SHARE, QueryId, QueryOrigin, QueryTicket, RoleLimits};
pub use postgres_function::{
    DatabaseLocale, FastPath, FunctionRequest, FunctionResponse, PostgresFunction, Program,
    ProgramBody,
};
pub use properties::count_row_bytes;
pub use protocol::{
    AWAITING_IMAGE_REASON, CacheUse, DatumColumn, LOCAL_INPUT_LIMIT_REASON, MEMORY_LIMIT_REASON,
    OLD_SNAPSHOT_REASON, Query, ResultBatch, SCAN_SERVICE, ScanError, ScanRequest, ScanResponse,
    ScanStatistics, TierBytes, UNKNOWN_RELATION_REASON, UNREADABLE_TOAST_REASON, is_relation_named,
    is_transient_refusal,
};
pub use row_error::{ErrorFunction, UNMASKABLE_SQLSTATE};
pub use row_order::RowOrder;
pub use status::{
    ScanCounters, ScanFragmentStatus, ScanNodeStatus, ScanQueryState, ScanQueryStatus,
    ScanShardStatus, ScanTableState, ScanTableStatus,
};
pub use time_format::{FormatItem, TimeField, split_format_item};
pub use window::{
    ArrayShape, Frame, FrameBound, PercentileMethod, PositionFunction, RankKind, RankLimit, Window,
    WindowFunction,
};
