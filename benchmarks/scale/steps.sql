-- Where the last 100 epochs spent their time, in milliseconds from the closing barrier.
SELECT step,
       round(percentile_disc(0.5) WITHIN GROUP (ORDER BY median_millis)) AS median_worker,
       round(percentile_disc(0.5) WITHIN GROUP (ORDER BY last_millis))   AS last_worker,
       round(percentile_disc(0.9) WITHIN GROUP (ORDER BY last_millis))   AS last_in_slow_epochs,
       mode() WITHIN GROUP (ORDER BY last_node)                          AS most_often_last,
       count(DISTINCT last_node)                                         AS ever_last
FROM tidemark.epoch_steps
WHERE epoch > (SELECT max(epoch) - 100 FROM tidemark.epoch_steps)
GROUP BY step
ORDER BY avg(last_millis);
