// Line charts, which gnuplot draws.
#pragma once

#include <string>
#include <vector>

namespace roamtree::bench {

struct Point {
  double x;
  double y;
};

struct Series {
  std::string name;
  std::vector<Point> points;
};

// Both axes start at zero, unless the vertical one is logarithmic.
struct Chart {
  std::string title;
  std::string x_label;
  bool logarithmic = false;
  std::vector<Series> series;
};

// Writes an SVG file with the charts one above the other. False if that, or gnuplot, failed.
bool draw(const std::vector<Chart>& charts, const std::string& path);

}  // namespace roamtree::bench
