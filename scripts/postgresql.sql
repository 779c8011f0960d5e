-- The purchases of `roamtree-bench buy`, for scripts/compare-postgresql. psql sets :events and :runs.
CREATE TABLE seats (event int, seat int, order_id bigint NOT NULL, PRIMARY KEY (event, seat));
CREATE TABLE orders (id bigint PRIMARY KEY, event int NOT NULL);

-- Every buyer wants four, so the free runs are listed beforehand, and no query searches for one.
CREATE TABLE free_runs AS
  SELECT event, 4 * run AS seat
  FROM generate_series(0, :events - 1) event, generate_series(0, :runs / :events) run;
ALTER TABLE free_runs ADD PRIMARY KEY (event, seat);
VACUUM (FREEZE, ANALYZE) free_runs;

CREATE FUNCTION buy_best(wanted int, new_order bigint) RETURNS int LANGUAGE plpgsql AS $$
DECLARE first int;
BEGIN
  -- Starting at the connection's last purchase skips the index's dead entries.
  DELETE FROM free_runs WHERE ctid = (
    SELECT ctid FROM free_runs
    WHERE event = wanted AND seat >= coalesce(current_setting('sold.e' || wanted, true)::int, 0)
    ORDER BY seat LIMIT 1 FOR UPDATE SKIP LOCKED)
  RETURNING seat INTO STRICT first;
  PERFORM set_config('sold.e' || wanted, first::text, false);
  INSERT INTO seats VALUES (wanted, first, new_order), (wanted, first + 1, new_order),
                           (wanted, first + 2, new_order), (wanted, first + 3, new_order);
  INSERT INTO orders VALUES (new_order, wanted);
  RETURN first;
END $$;

-- Chosen runs never overlap in part, so either all four seats are taken or none is.
CREATE FUNCTION buy_chosen(wanted int, new_order bigint) RETURNS int LANGUAGE plpgsql AS $$
DECLARE first int := 4 * floor(random() * 100000000);
BEGIN
  INSERT INTO seats VALUES (wanted, first, new_order), (wanted, first + 1, new_order),
                           (wanted, first + 2, new_order), (wanted, first + 3, new_order)
  ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN RETURN NULL; END IF;
  INSERT INTO orders VALUES (new_order, wanted);
  RETURN first;
END $$;
