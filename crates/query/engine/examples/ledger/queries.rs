//! The plans of the queries in `bench/ledger/queries`, and of a few other shapes.

use lakeshared_columnar::Value;
use lakeshared_plan::AggregateFunction::{Count, Max, Min, Sum};
use lakeshared_plan::ComparisonOperator::{self, Equal, GreaterOrEqual, Less, NotEqual};
use lakeshared_plan::Expression::{self, Column};
use lakeshared_plan::{Aggregate, ArithmeticOperator, DataType, DateUnit, Plan, TimeZone};
use lakeshared_types::Datum;

use crate::builders::*;
use crate::tables::{DEALERS, FIRST_PAYMENT_TIME, LOANS, MICROS_PER_DAY, PAYMENTS};

pub fn list_queries() -> Vec<(&'static str, Vec<Plan>)> {
    vec![
        ("delinquency_by_dealer", vec![plan_delinquency_by_dealer()]),
        ("aging_by_region", vec![plan_aging_by_region()]),
        ("dealer_exposure", vec![plan_dealer_exposure()]),
        ("monthly_collections", vec![plan_monthly_collections()]),
        ("collections_by_dealer", vec![plan_collections_by_dealer()]),
        ("reconciliation", plan_reconciliation()),
        ("other_many_groups", vec![plan_payments_by_loan()]),
        ("other_distinct", vec![plan_distinct_loans()]),
        ("other_case_sum", vec![plan_case_sum()]),
        ("other_division", vec![plan_division()]),
        ("other_extremes", vec![plan_extremes()]),
        ("other_pricing_summary", vec![plan_pricing_summary()]),
        ("other_range_filters", vec![plan_range_filters()]),
        ("other_sorted_groups", vec![plan_sorted_groups()]),
        ("other_two_keys", vec![plan_two_keys()]),
        ("other_row_output", vec![plan_row_output()]),
    ]
}

fn compare_integer(column: usize, operator: ComparisonOperator, value: i64) -> Expression {
    create_comparison(
        operator,
        Column(column),
        create_constant(DataType::Int4, Datum::Word(value)),
    )
}

fn create_text(text: &str) -> Expression {
    create_constant(DataType::Text, encode_text(text))
}

fn create_sum(argument: Expression) -> Aggregate {
    create_call(Sum, Some(argument))
}

fn plan_delinquency_by_dealer() -> Plan {
    let totals = [create_call(Count, None), create_sum(Column(1))];
    let filter = Some(compare_integer(2, GreaterOrEqual, 30));
    let filtered_totals = totals.clone().map(|total| Aggregate {
        filter: filter.clone(),
        ..total
    });
    let loans = LOANS.create_scan(&["dealer_id", "balance", "days_past_due"]);
    add_aggregation(loans, vec![Column(0)], [totals, filtered_totals].concat())
}

fn plan_aging_by_region() -> Plan {
    let loans = LOANS.create_scan(&[
        "dealer_id",
        "days_past_due",
        "balance",
        "credit_score",
        "apr",
    ]);
    let joined = add_inner_join(loans, DEALERS.create_scan(&["dealer_id", "region"]));
    let branches = [
        (Equal, 0, "current"),
        (Less, 30, "1-29"),
        (Less, 60, "30-59"),
        (Less, 90, "60-89"),
    ];
    let create_branch =
        |(operator, limit, name)| (compare_integer(1, operator, limit), create_text(name));
    let bucket = Expression::Case {
        branches: branches.map(create_branch).into(),
        otherwise: create_text("90+").into(),
    };
    let aggregates = vec![
        create_call(Count, None),
        create_sum(Column(2)),
        create_sum(Column(3)),
        create_call(Count, Some(Column(3))),
        create_sum(create_arithmetic(
            ArithmeticOperator::Multiply,
            DataType::Numeric,
            Column(2),
            Column(4),
        )),
    ];
    add_aggregation(joined, vec![Column(6), bucket], aggregates)
}

fn plan_dealer_exposure() -> Plan {
    let loans = LOANS.create_scan(&["dealer_id", "state", "status", "balance", "last_payment_at"]);
    let is_in_states = Expression::InList {
        operand: Column(1).into(),
        values: ["TX", "FL"].map(encode_text).into(),
    };
    let filtered = add_filter(loans, vec![compare_integer(0, Equal, 417), is_in_states]);
    let aggregates = vec![
        create_call(Count, None),
        create_sum(Column(3)),
        create_call(Max, Some(Column(4))),
    ];
    add_aggregation(filtered, vec![Column(2)], aggregates)
}

fn plan_monthly_collections() -> Plan {
    let time_zone = Some(TimeZone {
        initial_offset: 0,
        transitions: Vec::new(),
        valid_until: i64::MAX,
    });
    let month = Expression::DateTrunc {
        unit: DateUnit::Month,
        operand: Column(0).into(),
        time_zone,
    };
    let payments = PAYMENTS.create_scan(&["paid_at", "channel", "amount"]);
    add_aggregation(
        payments,
        vec![month, Column(1)],
        vec![create_call(Count, None), create_sum(Column(2))],
    )
}

fn plan_collections_by_dealer() -> Plan {
    let december_2026 = Datum::Word(FIRST_PAYMENT_TIME + 1065 * MICROS_PER_DAY);
    let is_recent = create_comparison(
        GreaterOrEqual,
        Column(2),
        create_constant(DataType::TimestampTz, december_2026),
    );
    let payments = add_filter(
        PAYMENTS.create_scan(&["loan_id", "amount", "paid_at"]),
        vec![is_recent],
    );
    let payments = add_projection(payments, vec![Column(0), Column(1)]);
    let mut loans = LOANS.create_scan(&["loan_id", "dealer_id"]);
    if let Plan::Scan(scan) = &mut loans {
        scan.columns[0].is_unique = true;
    }
    let joined = add_inner_join(loans, payments);
    let loan_count = Aggregate {
        is_distinct: true,
        ..create_call(Count, Some(Column(2)))
    };
    add_aggregation(
        joined,
        vec![Column(1)],
        vec![create_sum(Column(3)), loan_count],
    )
}

fn plan_reconciliation() -> Vec<Plan> {
    let repaid = create_arithmetic(
        ArithmeticOperator::Subtract,
        DataType::Numeric,
        Column(0),
        Column(1),
    );
    let is_live = create_comparison(NotEqual, Column(1), create_text("import"));
    let payments = add_filter(PAYMENTS.create_scan(&["amount", "channel"]), vec![is_live]);
    vec![
        add_aggregation(
            LOANS.create_scan(&["principal", "balance"]),
            Vec::new(),
            vec![create_sum(repaid)],
        ),
        add_aggregation(payments, Vec::new(), vec![create_sum(Column(0))]),
    ]
}

fn plan_payments_by_loan() -> Plan {
    let payments = PAYMENTS.create_scan(&["loan_id", "amount"]);
    select_large_sums(
        add_aggregation(payments, vec![Column(0)], vec![create_sum(Column(1))]),
        1,
    )
}

fn plan_distinct_loans() -> Plan {
    let loan_count = Aggregate {
        is_distinct: true,
        ..create_call(Count, Some(Column(0)))
    };
    add_aggregation(
        PAYMENTS.create_scan(&["loan_id"]),
        Vec::new(),
        vec![loan_count],
    )
}

/// The branches have different display scales.
fn plan_case_sum() -> Plan {
    let zero = Value::Scaled {
        mantissa: 0,
        scale: 0,
    }
    .to_datum();
    let delinquent_balance = Expression::Case {
        branches: vec![(compare_integer(1, GreaterOrEqual, 30), Column(2))],
        otherwise: create_constant(DataType::Numeric, zero).into(),
    };
    let loans = LOANS.create_scan(&["dealer_id", "days_past_due", "balance"]);
    add_aggregation(loans, vec![Column(0)], vec![create_sum(delinquent_balance)])
}

fn plan_division() -> Plan {
    let quotient = create_arithmetic(
        ArithmeticOperator::Divide,
        DataType::Numeric,
        Column(0),
        Column(1),
    );
    add_aggregation(
        LOANS.create_scan(&["balance", "apr"]),
        Vec::new(),
        vec![create_sum(quotient)],
    )
}

fn plan_extremes() -> Plan {
    let extremes = [Min, Max].map(|function| create_call(function, Some(Column(1))));
    add_aggregation(
        LOANS.create_scan(&["dealer_id", "balance"]),
        vec![Column(0)],
        extremes.into(),
    )
}

fn create_numeric(mantissa: i64, scale: u16) -> Expression {
    create_constant(
        DataType::Numeric,
        Value::Scaled { mantissa, scale }.to_datum(),
    )
}

fn apply_numeric(operator: ArithmeticOperator, left: Expression, right: Expression) -> Expression {
    create_arithmetic(operator, DataType::Numeric, left, right)
}

/// The shape of TPC-H query 1: few groups, and sums of products.
fn plan_pricing_summary() -> Plan {
    use ArithmeticOperator::{Add, Multiply, Subtract};
    let loans = LOANS.create_scan(&[
        "status",
        "state",
        "days_past_due",
        "balance",
        "apr",
        "credit_score",
    ]);
    let discounted = apply_numeric(
        Multiply,
        Column(3),
        apply_numeric(Subtract, create_numeric(1, 0), Column(4)),
    );
    let days = Expression::Cast {
        operand: Column(2).into(),
        target_type: DataType::Numeric,
    };
    let charged = apply_numeric(
        Multiply,
        discounted.clone(),
        apply_numeric(Add, create_numeric(1, 0), days),
    );
    let sums = [Column(2), Column(3), Column(4), discounted, charged].map(create_sum);
    add_aggregation(
        add_filter(loans, vec![compare_integer(2, Less, 140)]),
        vec![Column(0), Column(1)],
        [&sums[..], &[create_call(Count, None)]].concat(),
    )
}

/// The shape of TPC-H query 6: ranges on three columns that together select 2% of the rows.
fn plan_range_filters() -> Plan {
    let loans = LOANS.create_scan(&["dealer_id", "credit_score", "apr", "balance"]);
    let predicates = vec![
        compare_integer(0, GreaterOrEqual, 1000),
        compare_integer(0, Less, 1600),
        compare_integer(1, GreaterOrEqual, 600),
        compare_integer(1, Less, 700),
        create_comparison(Less, Column(2), create_numeric(14, 0)),
    ];
    let interest = apply_numeric(ArithmeticOperator::Multiply, Column(2), Column(3));
    add_aggregation(
        add_filter(loans, predicates),
        Vec::new(),
        vec![create_sum(interest)],
    )
}

fn select_large_sums(groups: Plan, sum_index: usize) -> Plan {
    let is_large = create_comparison(
        GreaterOrEqual,
        Column(sum_index),
        create_numeric(250_000, 0),
    );
    add_filter(groups, vec![is_large])
}

/// The shape of TPC-H query 18: each group is four adjacent rows.
fn plan_sorted_groups() -> Plan {
    let four = create_constant(DataType::Int8, Datum::Word(4));
    let key = create_arithmetic(ArithmeticOperator::Divide, DataType::Int8, Column(0), four);
    let loans = LOANS.create_scan(&["loan_id", "balance"]);
    select_large_sums(
        add_aggregation(loans, vec![key], vec![create_sum(Column(1))]),
        1,
    )
}

/// Nearly every row is a group.
fn plan_two_keys() -> Plan {
    let loans = LOANS.create_scan(&["apr", "dealer_id", "balance"]);
    select_large_sums(
        add_aggregation(
            loans,
            vec![Column(0), Column(1)],
            vec![create_sum(Column(2))],
        ),
        2,
    )
}

fn plan_row_output() -> Plan {
    let loans = LOANS.create_scan(&["days_past_due", "loan_id", "state", "balance"]);
    add_filter(loans, vec![compare_integer(0, GreaterOrEqual, 30)])
}
