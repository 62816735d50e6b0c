//! Vectorized scalar expressions with PostgreSQL's values, display scales, NULLs and errors.
//!
//! [`scalar::ExpressionCompiler`] checks the types of a plan's expression. The result is evaluated on
//! a [`batch::Batch`] and yields a [`vector::Vector`] or a bitmap.

pub mod batch;
pub mod decimal;
pub mod error;
pub mod float_sums;
pub mod function;
pub mod kernels;
pub mod numeric;
pub mod representation;
pub mod scalar;
pub mod services;
pub mod value;
pub mod vector;

pub type Result<T> = std::result::Result<T, lakeshared_plan::ScanError>;
