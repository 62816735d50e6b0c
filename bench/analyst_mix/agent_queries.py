"""The queries of the agent mix: repeats, new parameters, and variations never sent before."""

import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from bench.analyst_mix.queries import Template, choose_template

KIND_WEIGHTS = {"repeat": 60, "new parameters": 30, "variation": 10}
REPEATED_QUERY_COUNT = 500
# By role: the policy on `loans`, or None for a role that bypasses row-level security.
ROLE_POLICIES = {
    "finance_agent": None,
    "risk_agent": None,
    "coastal_agent": "state IN ('CA', 'FL', 'NY', 'NC', 'GA')",
    "inland_agent": "state IN ('TX', 'PA', 'IL', 'OH', 'MI')",
}
SLIDING_TEMPLATE = Template(
    "recent_collections",
    "aggregate",
    """SELECT channel, count(*), sum(amount) FROM payments
       WHERE paid_at > now() - INTERVAL '{days_past_due} days' GROUP BY 1 ORDER BY 1""",
    is_held_out=False,
)

# A variation combines groupings, measures and filters of the aggregate templates.
LOAN_KEYS = ["state", "status", "dealer_id", "extract(year FROM originated_on)"]
LOAN_MEASURES = [
    *["count(*)", "sum(balance)", "sum(principal)", "avg(credit_score)", "max(credit_score)"],
    *["stddev(apr)", "sum(balance * apr)", "sum(round(balance * apr / 36500, 2))"],
    "sum(balance) FILTER (WHERE days_past_due >= {days_past_due})",
]
LOAN_FILTERS = [
    *["state = '{state}'", "status <> 'charged_off'", "credit_score >= {credit_score}"],
    *["apr >= {apr}", "days_past_due < {days_past_due}", "originated_on >= '{origination_day}'"],
]
VARIATION_PARTS = {
    "loans": (LOAN_KEYS, LOAN_MEASURES, LOAN_FILTERS),
    "loans JOIN dealers USING (dealer_id)": (
        [*LOAN_KEYS, "region"],
        LOAN_MEASURES,
        [*LOAN_FILTERS, "region = '{region}'"],
    ),
    "payments": (
        ["channel", "date_trunc('month', paid_at)", "paid_at::date"],
        ["count(*)", "sum(amount)", "avg(amount)", "max(amount)", "sum(amount * 0.0125)"],
        ["amount >= {amount}", "paid_at >= '{period_start}'", "paid_at < '{period_end}'"],
    ),
}


@dataclass(frozen=True)
class AgentQuery:
    kind: str
    template: Template
    sql: str
    role: str


class AgentQueries:
    def __init__(self, templates: Sequence[Template], loan_count: int, seed: int) -> None:
        self.templates = [*templates, SLIDING_TEMPLATE]
        self.loan_count = loan_count
        self.generator = random.Random(f"{seed} agents")
        self.variation_texts: set[str] = set()
        # A choice of templates can have fewer distinct queries.
        drawn = dict.fromkeys(self.draw_new_parameters() for _ in range(4 * REPEATED_QUERY_COUNT))
        self.repeated = [replace(query, kind="repeat") for query in drawn][:REPEATED_QUERY_COUNT]
        # Popularity follows Zipf's law.
        ranks = range(1, len(self.repeated) + 1)
        self.cumulative_weights = list(itertools.accumulate(1 / rank for rank in ranks))

    def draw_query(self) -> AgentQuery:
        [kind] = self.generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
        if kind == "repeat":
            return self.generator.choices(self.repeated, cum_weights=self.cumulative_weights)[0]
        return self.draw_variation() if kind == "variation" else self.draw_new_parameters()

    def draw_new_parameters(self) -> AgentQuery:
        return self.fill_template("new parameters", choose_template(self.templates, self.generator))

    def draw_variation(self) -> AgentQuery:
        generator = self.generator
        while True:
            source, (keys, measures, filters) = generator.choice(list(VARIATION_PARTS.items()))
            key_list = ", ".join(generator.sample(keys, generator.randint(1, 2)))
            measure_list = ", ".join(generator.sample(measures, generator.randint(1, 3)))
            condition = " AND ".join(generator.sample(filters, generator.randint(0, 2))) or "true"
            text = (
                f"SELECT {key_list}, {measure_list} FROM {source} WHERE {condition}"
                f" GROUP BY {key_list} ORDER BY {key_list}"
            )
            if text not in self.variation_texts:
                self.variation_texts.add(text)
                template = Template("variation", "aggregate", text, is_held_out=False)
                return self.fill_template("variation", template)

    def fill_template(self, kind: str, template: Template) -> AgentQuery:
        sql = template.draw_query(self.generator, self.loan_count)
        return AgentQuery(kind, template, sql, self.generator.choice(list(ROLE_POLICIES)))
