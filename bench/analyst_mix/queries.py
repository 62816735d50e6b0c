"""The query templates, and the parameters that are drawn for them."""

import random
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

from bench.scans.loading import PAYMENT_MONTH_COUNT, get_month_start

TEMPLATE_DIRECTORY = Path(__file__).parent / "templates"
# The templates of this file were written without sight of the engine, and are not for tuning.
HELD_OUT_FILE_NAME = "held_out.sql"
TEMPLATE_PATTERN = re.compile(r"^-- name: (\w+)\n-- class: (\w+)\n(.*?);$", re.M | re.S)
# `join` includes anti-joins and distinct counts, and `window` percentiles and set operations.
CLASS_WEIGHTS = {"selective": 30, "aggregate": 45, "join": 15, "window": 10}

STATES = ["CA", "TX", "FL", "NY", "PA", "IL", "OH", "GA", "NC", "MI"]
REGIONS = ["Northeast", "Southeast", "Midwest", "Southwest", "West"]


@dataclass(frozen=True)
class Template:
    name: str
    query_class: str
    # Its result has a total order.
    text: str
    is_held_out: bool

    def draw_query(self, generator: random.Random, loan_count: int) -> str:
        return self.text.format_map(draw_parameters(generator, loan_count))


def load_templates() -> list[Template]:
    return [
        Template(name, query_class, text, path.name == HELD_OUT_FILE_NAME)
        for path in sorted(TEMPLATE_DIRECTORY.glob("*.sql"))
        for name, query_class, text in TEMPLATE_PATTERN.findall(path.read_text())
    ]


def draw_parameters(generator: random.Random, loan_count: int) -> dict[str, object]:
    draw = generator.randint
    state, other_state = generator.sample(STATES, 2)
    month_count = generator.choice([1, 3, 6, 12])
    first_month_index = draw(0, PAYMENT_MONTH_COUNT - month_count)
    return {
        "loan_id": draw(1, loan_count),
        "dealer_id": draw(1, 5000),
        "state": state,
        "other_state": other_state,
        "region": generator.choice(REGIONS),
        "days_past_due": draw(1, 120),
        "credit_score": draw(520, 720),
        "apr": draw(30, 100) / 10,
        "amount": draw(50, 300),
        "balance": draw(10, 50) * 1000,
        "origination_day": date(2020, 1, 1) + timedelta(draw(0, 2490)),
        "payment_day": date(2024, 1, 1) + timedelta(draw(0, 1090)),
        "month_start": get_month_start(draw(12, PAYMENT_MONTH_COUNT - 1)),
        "period_start": get_month_start(first_month_index),
        "period_end": get_month_start(first_month_index + month_count),
    }


def choose_template(templates: Sequence[Template], generator: random.Random) -> Template:
    """Each class has its weight, whatever its number of templates."""
    classes = [template.query_class for template in templates]
    weights = [CLASS_WEIGHTS[name] / classes.count(name) for name in classes]
    return generator.choices(templates, weights)[0]
