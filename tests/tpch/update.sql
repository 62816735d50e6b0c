-- A pgbench script that writes new versions of one order and its items, without changing any answer.
-- Of each 32 order keys, only the first 8 are used.
\set number random(1, int(1500000 * :scale_factor))
\set key :number / 8 * 32 + :number % 8
WITH items AS (UPDATE lineitem SET l_quantity = l_quantity WHERE l_orderkey = :key)
UPDATE orders SET o_totalprice = o_totalprice WHERE o_orderkey = :key;
