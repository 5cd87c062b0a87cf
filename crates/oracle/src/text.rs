//! A case as a file.

use crate::Case;

impl Case {
    /// The case in SteinLib's format.
    pub fn stp(&self) -> String {
        format!("33D32945 STP File, STP Format Version 1.0\n\n{}", self.gr())
    }

    /// The case in the format of PACE 2018.
    pub fn gr(&self) -> String {
        let mut text = format!("SECTION Graph\nNodes {}\nEdges {}\n", self.vertices, self.edges.len());
        for &(from, to, cost) in &self.edges {
            text += &format!("E {} {} {}\n", from + 1, to + 1, self.format_cost(cost));
        }
        text += &format!("END\n\nSECTION Terminals\nTerminals {}\n", self.terminals.len());
        for terminal in &self.terminals {
            text += &format!("T {}\n", terminal + 1);
        }
        text + "END\n\nEOF\n"
    }

    /// A cost as the files print it, with all its decimals.
    pub fn format_cost(&self, cost: u64) -> String {
        let (unit, width) = (10u64.pow(self.decimals), self.decimals as usize);
        if width == 0 { cost.to_string() } else { format!("{}.{:0width$}", cost / unit, cost % unit) }
    }

    /// A printed cost in units of `10^-decimals`, or `None` if it is not a whole number of them.
    pub fn parse_cost(&self, text: &str) -> Option<u64> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let (fraction, width) = (fraction.trim_end_matches('0'), self.decimals as usize);
        (fraction.len() <= width).then(|| format!("{whole}{fraction:0<width$}").parse().ok())?
    }
}

#[cfg(test)]
mod tests {
    use crate::Case;

    #[test]
    fn decimal_costs_are_exact() {
        let case = Case { vertices: 1, edges: vec![], terminals: vec![0], decimals: 2 };
        assert_eq!(case.format_cost(305), "3.05");
        assert_eq!(
            ["3.05", "3.5", "3", "3.051"].map(|text| case.parse_cost(text)),
            [Some(305), Some(350), Some(300), None]
        );
    }
}
