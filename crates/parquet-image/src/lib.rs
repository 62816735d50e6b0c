//! Lossless conversion between heap pages and Parquet.
